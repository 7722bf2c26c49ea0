# D40. A service's second mount of FAT can pass for the first

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_even_in_a_container`, `test_even_while_no_daemon_runs` in `tests/alone/test_others_mounts.py`
- **Found by:** the work on D38

## How it showed

A container had such a file system mounted, and a program took `vm`. The container was replaced by another that mounted it again, and
the lease moved. So it did when the host's own mount was replaced while no daemon ran.

## Cause

Nothing that the daemon reads differs from a file system that has stayed mounted since before the grant, and so is the host's own.

## Fix

The ledger keeps the ID of its oldest mount, from `listmount` and `statmount`. Linux 6.8 and later never reuse that ID, and 6.12 and later
show it for every mount namespace. One that has no such ID and is not in the daemon's table always counts as new ([D41](D41.md)).

Debian 12's own kernel, 6.1, has neither call. So there the containers are covered by that strict rule, and the restart by bookmarks
([D43](D43.md)).

## Cost

Such a file system also counts as new if its oldest mount goes while a bind mount stays, or if a daemon starts in a new mount namespace.
The packaged unit makes none. On a host that has one, as `/boot/efi` is, each look makes one more system call for each mount. That was not timed.
