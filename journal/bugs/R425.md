# R425. A lost guest that libvirt starts while the daemon restarts keeps its old definition

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_start_by_libvirt_waits_for_the_daemon_to_mark_it` in `tests/test_rescues.py`
- **Found by:** the fix of [R424](R424.md)

## How it showed

By reading, and then in its test. A start by hand returned with no mark on the old definition. Had its host died before the daemon was back, the guest would have been restarted from that.

## Cause

The hook took a daemon that it could not reach to have no open rescue.

## Fix

It then waits for the daemon, and marks the definition.

## Cost

Any start that ends while the daemon is away waits for it, and fails after 30 s.
