# T91. A lease that is named for an absolute link names no device

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_name_may_be_an_absolute_link` in `tests/alone/test_others_mounts.py`
- **Found by:** tests of clients

## How it showed

A lease was named for a link under `/dev` whose target was an absolute path. It moved while a partition of that disk was mounted.

## Cause

The daemon follows a client's path only within `/dev`, since any other could block on a file server. The flag for that also refused
an absolute link. A name that led nowhere was then kept by no mount from outside the holder's cgroup.

## Fix

The daemon follows the links itself, and may pass through the root. A lease whose name still leads to no device counts as one that
names none, so any new mount keeps it (D34).

## Cost

That includes a lease whose volume is deactivated before its release.
