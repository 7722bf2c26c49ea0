# T50. A host that has seen two disks as unshared goes on renewing on them

- **Status:** fixed
- **Rank:** 2
- **Test:** `LyingDisks.AHostThatSeesTwoUnsharedAndLosesTheThirdIsResetBeforeATakeover`, `DesertedDisks.OutlastARestartOfTheDaemon`, `DesertedDisks.ResetOnlyTheStrayWhenTheThirdDiesForEveryone` in `tools/sim/stories/deserted_disks_test.cc`
- **Found by:** tests of the core

## How it showed

A running host was shown snapshots of two disks, saw them as unshared, and then lost the third. It kept its leases while its peers took them.
On real processes that happened in 13 of 13 runs that cut the third disk within 5 s with `fast`, or 22 s with `default`. Release 0.2.0 fails alike.

## Cause

An unshared disk has no vote, but renewals on it counted until it was disowned. That needs a second missing pulse from most hosts, which can be read only on the third disk.

The story then showed a second cause. Peers ignore one pulse that a majority of their disks lacks, and the stray had counted that one. Its reset came 10 s after the takeover.

## Fix

Once a majority of its disks is unshared, a host renews as if it had disowned them: each renewal must also reach all of the others. The stray's peers see those disks as unshared too,
so the rule ends for a host that sees most hosts renew on them since the split. That needs no third disk. A restarted daemon inherits the rule ([T69](T69.md)).

The host also sends two pulses at once, which peers cannot ignore.

A host that loses the third disk before it can have seen this and sent those has nothing but snapshots, which is [G6b](G6b.md).

## Cost

Only while a majority of the disks is unshared. A host that lacks the third disk then holds a renewal back for up to 15 s, and is reset if half of the hosts or more are not with it.
