# A405. One silent rollback can let a repair run beside another command on the disks

- **Status:** open
- **Rank:** 3
- **Test:** `HiddenTakers.KeepTheLeaseForARepair` in `tools/sim/open_bugs/hidden_takers_test.cc`
- **Found by:** a review of 0.5.0
- **Known issue:** If two hosts that lack different disks each run `tenure disk repair` or `tenure disk gone`, and the only disk that they share goes back just then with no connection broken, both commands run at once. So can one of those and a vote. Give one such command at a time.

## How it showed

In the simulator, H reaches A and B, and R reaches A and C. H begins `tenure disk gone`, and is frozen. A goes back a few milliseconds. R's own command is then granted the same lease.
No harm has been shown, as each such command also waits for every host's word.

## Cause

The lease of `tenure disk repair` and `tenure disk gone` does not ripen.

## Attempts

With the wait, a repair came too late for hosts that needed the new disk, and they were reset: see [the decision](../ripening.md#what-the-stories-found).
