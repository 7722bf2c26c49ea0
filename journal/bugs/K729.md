# K729. One request from any user aborts the daemon, or has it write a file outside the pool

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_no_location_of_a_users_crashes_the_daemon_or_has_it_write_elsewhere` in `tests/test_claimed_images.py`
- **Found by:** a tester of 0.5.0

## How it showed

An unprivileged client sent a file's path with `..` in it. The daemon aborted, or wrote `.tenure-name` as root above the pool, which made every host refuse the pool's images.

## Cause

One step took the path as it was sent, and the next resolved it. A link in the pool led outside too, and a NUL in the path chose the new file's name.

## Fix

A request is refused unless each file's path is absolute, with no `.`, `..` or NUL. The daemon opens a name file with no link anywhere in its path. The test sends real paths and devices with false words, as a user.

## Cost

None.
