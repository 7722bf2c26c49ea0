# S104. An opener that is no process holds up a release's answer, and a shutdown

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_shutdown_ends_what_has_an_ended_holders_image_open` in `tests/test_image_waiters.py`; `open_volume` in `tools/san/open_images.py`
- **Found by:** a tester of [the count](../open-count.md), before its release

## How it showed

With an idle loop device on a volume, its release timed out after 30 s. The host then did not reboot.

## Cause

Only a process gave the early answer. And systemd ends loop devices, maps and stray processes only after the daemon has stopped, which it refuses while a lease is held.

## Fix

Any opener that can be named gives that answer. After 90 s of a shutdown, the unit ends those that the status names.

## Cost

An opener that nothing shows still gives no answer, as it may be a write in flight. If it lasts, it holds up a shutdown too.
