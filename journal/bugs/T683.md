# T683. A rescued guest that is stopped while the daemon is away is started again

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_one_that_is_stopped_then_after_its_start_succeeded_stays_so` in `tests/test_rescues.py`
- **Found by:** a tester of the fixes of rescues, who wrote none of the code

## How it showed

`tenured` crashed during a start, the start command succeeded, and the guest shut down before the daemon was back. Another host booted it. A daemon that was only paused did the same.

## Cause

Only the daemon records a success. It could not tell whether the guest ended before its start command did, as in [K353](K353.md), or after.

## Fix

`tenure run` says when its command ran, and `tenure-ha` when the start succeeded. If that was during the run, the rescue is settled though the guest has ended. The release waits for the rescuer's word.
A holder that says nothing is [R422](R422.md).

## Cost

A guest that fails under `tenure run` is lost again 2 s later than it was.
