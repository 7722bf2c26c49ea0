# N1. A disk that is restored while another is very slow is trusted too soon

- **Status:** fixed
- **Rank:** 1
- **Test:** `LatePosts.LetNoBlindHostClaimAnEpochAgain`, `LatePosts.AreAwaitedFromAPeerThatNeverSeesTheRestoredDisk`, `LatePosts.AreAwaitedWhileTheirWritesFail`, `LatePosts.ComeFromADiskThatStaysVerySlow`, `LatePosts.AreNotNeededByAHostThatReachesTheSlowDisk` in `tools/sim/stories/late_posts_test.cc`; `BlindTrust.SkipsNoDrainWhenTheOnlyCopyIsOnAVerySlowDisk` in `tools/sim/stories/blind_witnesses_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

A host joins on A and B alone, and dies. B is restored to before that, and A takes 30 s for a request, so no peer posts what only A holds. A host that
cannot reach A trusts B blind, and claims the same epoch of the same ID. By reading, a peer that later reads A can then take the dead host's record
or verdict for the live one's, and grant its leases.

## Cause

A blind host took the passing of a fence time as proof that its peers had compared the disks.

## Fix

The skipped drain is closed by [H6](H6.md). For the epoch, a blind host now waits for proof. Each pulse names the disks that have answered its host within a fence
time and an expiry, which is 82 s, and the last comparison whose posts that host has seen on a majority. A blind joiner claims no ID while it or a running peer reaches a disk that it has
not read, unless some peer's comparison of that disk began after the blind disks can last have lost writes. A comparison now waits for a disk for as long as it keeps answering.

One fence time is too short, as a peer's first requests may be lost, and take that long to give up.

If the other disk answers nobody, two arrays have failed at once. That is [H15](H15.md).

## Cost

A pulse has ten more bytes, which 0.2.0 ignores. A peer that runs 0.2.0 names no disks, so nobody waits for it.

Only a blind joiner waits, and it logs why. If one array hangs and another restarts, it joins 82 to 102 s after the hang, and not 46 s after the restart.
If an array is very slow, it waits for one whole comparison: see [T93](T93.md). One that keeps answering, but never for long enough to be compared, keeps it out until that array is mended or taken offline.
