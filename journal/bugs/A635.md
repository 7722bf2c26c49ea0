# A635. A rescued guest that is answered just after its death stays down

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_so_is_one_whose_answer_is_ready_between_its_death_and_its_release`, `test_a_guest_that_dies_before_it_hears_of_its_grant_is_tried_elsewhere` in `tests/test_ha.py`
- **Found by:** the second of those tests, in CI

## How it showed

A rescued guest was killed while its answer waited for stale pages to be dropped. It then ran nowhere, and was not listed as lost.

## Cause

The fix of [Z23](Z23.md) took the sending of the answer as proof that the guest runs. If the drop ended between the guest's death and the release of its lease, the daemon answered a dead process, and the waiting `settle` went through. The release then passed for a guest that was stopped.

The drop is tried again each second, and the test kills the guest three seconds after the first try. So on a busy machine a try can fall into that gap.

## Fix

An answer counts only if the process has neither exited nor been sent SIGKILL. Otherwise the release gives the rescue back.

## Cost

One read of `/proc/PID/status` for each grant of a lost lease.
