# S160. With one array down, a restart of a second stops every unmapped lease until the first is back

- **Status:** open
- **Rank:** 4
- **Test:** `MissingArray.HoldsUpNoUnmappedLeaseAfterASecondRestarts` in `tools/sim/open_bugs/missing_arrays_test.cc`; `OneArrayDown.AnUnmappedLeaseThenWaitsUntilThatArrayIsBack` in `tools/sim/stories/one_array_down_test.cc`; `VotedOut.ARestartDelaysNoNewName` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** the stories that [K123](K123.md)'s fix changed
- **Known issue:** While an array is down, a restart of a second, a power loss or a crash of every daemon stops each lease and election that names no image disks, even a new one. Map them, as `tenure doctor` demands. If the array is lost for good, run `tenure disk gone`. To prevent it, vote a lost array out early, with `tenure disk remove`.

**This is a regression,** and the price of K123's fix.

## How it showed

A is down, and B restarts. A new unmapped name used to be granted 38 s later. Now it waits for A. One that is mapped to B or C is granted as before.

## Cause

B may have lost the claim of a holder that has died with a write queued at A. An unmapped lease may have its image there.

## Fix

None while A and B are still a majority: K123's story reads the same.

With five disks, a host that fully trusts three could stay sighted by leaving a fourth unverified. That was tried. A restored disk then never showed as `ok` while another was down, which breaks promise A3.

## Once the disk is voted out

After [the vote](../following-steps.md), an unmapped lease is granted as soon as the second array answers. If every host is blind by the time of the vote, the step says so, and unmapped leases go on waiting for the array or for `tenure disk gone`. They also do after a power loss.

## Cost

None.
