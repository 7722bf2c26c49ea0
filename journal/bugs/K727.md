# K727. A reload makes a device read-only under a process that has it open for writing

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_writer_is_overlooked` in `tests/test_flag_owner.py`
- **Found by:** a tester of 0.5.0

## How it showed

A writer had the device by a node outside `/dev`, or its first thread had ended. The operator listed the device and reloaded, and the next write was refused.

## Cause

`tenure-protect` had a search of its own, which read only links to `/dev` in `/proc/PID/fd`. It was [K601](K601.md) again.

## Fix

That search is gone. `tenure-protect` and the doctor use the daemon's, which has every thread, mapping and ring.

## Cost

The search also reads each process's mappings, on four threads.
