# P5. With one array down, a restart of a second stops all grants for a fence time

- **Status:** open
- **Rank:** 4
- **Test:** `test_grants_go_on_when_a_second_array_restarts`, `test_a_failover_is_on_time_when_a_second_array_restarts` in `tests/test_late_failovers.py`; `VotedOut.ARestartDelaysNoNewName`, `VotedOut.ARestartDelaysNoFailover` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** the history does not say
- **Known issue:** While one of three arrays is down, a restart of another, or an I/O error from it, stops all grants for a fence time and can double a failover. Put off work on the other arrays until the lost one is back or replaced. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

Array 0 is down, a host dies, and 42 s later array 1 restarts intact in 0.5 s. On real processes at `1df6dfe`, no lease was granted for 46.3 s, and the failover took 88.8 s.

## Cause

An intact array cannot be told from one that came back old, unless a majority of the others can be read. So a new connection votes only after a blind wait, and counts for a verdict only once it is a fence time old.

## Why it is hard

Host R reaches B and C, and A does not answer it. B restarts at time `t`. In the first run B is intact and A is dead.

In the second, A is cut off only from the hosts that R can see. A host H, which cannot reach C, joins on A and B just before `t` and is granted the lease. B comes back without H's writes, and H loses its paths.
Every write that R or its peers made is intact, so R reads the same in both runs. H runs until its fence deadline, as it must ride out a cut. So in the second run R may not grant that lease for a fence time
after `t`, and then it cannot in the first. H could hold any lease that R sees as free.

The same holds for a verdict, unless R had proved the expiry before `t`. Until then the silent host may have renewed on A and B.

To do without the wait, Tenure would have to assume that an array which restarts forgets nothing. That gives up a promise against two writers to save a minute, after two of three arrays have failed.

## Attempts

None was built. Two are left to try:

- A verdict could rest on an expiry that was proved on settled disks, and on the clock. That is the case in the story.
- A joiner that lacks a disk could grant nothing until its peers must have read its record. That moves the wait to joins, and does not hold beside daemons of 0.2.0.

Safety forces this wait of one fence time. A request that can wait so long is held, and any other is told how long is left: see `tools/sim/stories/forced_waits_test.cc`.

## Once the disk is voted out

After [the vote](../following-steps.md), a new name is granted as soon as the second array answers, and a failover takes 38 s whenever the restart comes. A busy fleet waits for its audits: 1.4 s at 400 simulated hosts, and 3.6 s at 800. The wait of a fence time is forced until the vote. If the restart comes before the vote, the vote waits out that fence time too.

## Cost

None.
