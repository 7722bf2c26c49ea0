# S952. A reload into 0.4.1 drops a host's parked guests

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_the_last_release_cannot_take_over_from_a_daemon_that_has_parked_a_guest` in `tests/test_parking.py`
- **Found by:** a tester, who wrote none of the code

## How it showed

On disks that 0.4.1 formatted, a host parked its guests and then reloaded into 0.4.1. The reload succeeded, and the guests and their definitions were gone.

## Cause

That release knows no mark, and releases each grant that has no holder. `tenure park` looked only for hosts that ran it at the time.

## Fix

Before a daemon marks a guest, it gives its notebook the number that 0.4.1 refuses ([S901](S901.md)). The reload is then refused. If that release is started in any other way, it cannot resume, the host is reset, and the guests stay listed.
