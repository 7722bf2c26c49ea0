# R301. While one array hangs, a restart of a second stops new leases for up to 70 s

- **Status:** open
- **Rank:** 4
- **Test:** `AHungArray.DelaysANewNameNoMoreThanADeadOne` in `tools/sim/open_bugs/late_verdicts_test.cc`; `VotedOut.ARestartDelaysNoNewName` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** a reader of the journal, who wrote none of the code
- **Known issue:** If one array hangs and a second restarts, leases that name no image disks can wait up to 70 s from the hang. Name each lease's image disks. To prevent it, vote a lost array out early, with `tenure disk remove`.

## How it showed

[K17](K17.md) admitted it. In the simulator a new name waited 67 s, where it waits 38 s beside an array that refuses connections.

## Cause

A blind host drains an array until no host has heard from it for a fence time and an expiry, if its connection stands. A request may have been lost, and its successor may be slow.

## Fix

Counting a silent array as down after one fence time passed this story and [R202](R202.md)'s. But three `LatePosts` stories then failed: a blind host passed over an array that took 20 to 31 s for a request, and won a dead host's epoch again. So that was undone.

Left to try: keep asking a silent disk, so that a slow one answers within a fence time though one request is lost.

## Once the disk is voted out

After [the vote](../following-steps.md), a new name is granted as soon as the second array answers, even if it is unmapped. If the restart comes before the vote, an unmapped lease still waits for the hung array: see [S160](S160.md).

## Cost

None.
