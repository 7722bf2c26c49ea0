# T261. A release frees nothing while its host's writes land unanswered

- **Status:** open
- **Rank:** 4
- **Test:** `UnansweredReleases.FreeALeaseThatIsInItsHostsWill` in `tools/sim/open_bugs/unanswered_releases_test.cc`
- **Found by:** a second reading of changed tests
- **Known issue:** If a host's writes reach the disks but no answers come back, a lease that it releases stays held until they do, or until the host's verdict. The release does not return meanwhile.

## How it showed

`MovedLuns.AHostThatHearsNoAnswerStillRenewsAndReleases` failed once there were [wills](../lost-leases.md), and was changed to release a lease that is 10 ms old. This test is the story as it was.

## Cause

A lease that has been held for 20 ms is in its host's will. It must leave that before another host can take it, or it could be listed as lost. So a release first waits for the answer to that write.

## Options

A host that hears nothing cannot know in which order its writes landed.

| Option | Why not |
| --- | --- |
| Send both writes together | If the host dies with only the release landed, a lease that has run elsewhere is listed as lost. |
| The release names a version of the will, which the taker reads from a majority | It is a new rule in every ballot, for a host that is reset within a fence time unless it hears again. |
