# T100. Another holder's open passes for a service's mount

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_bystanders_open_takes_over_no_services_mount` in `tests/alone/test_mount_evidence.py`
- **Found by:** tests of D34's fix

## How it showed

A service mounted a volume for the holder of `vm`. An agent under another lease ran `parted` on the device. The holder was killed, and
`vm` moved with the volume mounted.

## Cause

Any open by another holder, at any time, counted as its mount. A ledger does not tell a mount from another open.

## Fix

The inference is deleted. A mount is another holder's only if that holder's lease names the device. A first attempt counted only an open in the 10 s
before the mount, which left an open just before it. [D42](D42.md) did the rest.

## Cost

Any holder's mount keeps every older lease on the host that names no device, as an administrator's does, unless its own lease names the device. That
is the first case of [T37](T37.md) again, and its tests are now expected to fail, unchanged.
