# G9. A test restarted a disk whose last process still had the port

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_process_runs_until_its_last_thread_ends` in `tests/test_rig.py`
- **Found by:** a run of the tests beside other load

## How it showed

`test_a_disks_part_that_died_is_started_again_with_its_records` failed once, with "cannot serve a disk at 127.0.0.2:50631: Success".

## Cause

The lab formatted its message between `bind` and the reading of `errno`, so the error is lost, and the cause is inferred. The test took the
old server for dead once its first thread was a zombie. Its listening socket stays open until the last thread has ended.

## Fix

The rig counts a process as running until then, and the lab keeps the error.

## Cost

None.
