# T683. A rescued guest that is stopped while the daemon is away is started again

- **Status:** open
- **Rank:** 3
- **Test:** `test_one_that_is_stopped_then_after_its_start_succeeded_stays_so` in `tests/test_rescues.py`
- **Found by:** a tester of the fixes of rescues, who wrote none of the code
- **Known issue:** If `tenured` is away from before a rescued guest's start ends until after that guest has been stopped, the guest is started once more. Stop it again.

## How it showed

`tenured` crashed during a start, the start command succeeded, and the guest shut down before the daemon was back. Another host booted it.

## Cause

Only the daemon records a success. It cannot tell whether the guest ended before its start command did, as in [K353](K353.md), or after, and since that bug's fix takes the first. A guest that is lost for good was the worse of the two.

## Fix

Not built. The holder and the rescuer would each have to tell the new daemon when their command ended, and the daemon keep the release back until it had heard from both. The manual's start command exits with 0 in both cases, so that alone says nothing.

## Cost

None yet.
