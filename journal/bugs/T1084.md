# T1084. A guest that panics while the daemon restarts is killed, and not rebooted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_call_that_would_cost_the_guest_waits_for_the_daemon` in `tests/test_libvirt_guards.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, with `<on_crash>restart</on_crash>` and `tenured` away for 5 s.

## Cause

As in [T1024](T1024.md). Only the reboot of a guest in the state `running` waited for the daemon, and this one is `crashed`.

## Fix

That one waits too.

## Cost

None.
