# K110. `scripts/test-install` fails before it installs anything

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_systemd_accepts_the_units` in `tests/test_install.py`
- **Found by:** a reader who compared the manual with the ledger, and wrote none of the code

## How it showed

`scripts/test-install deb` stopped at lintian, which objected to `systemctl` in `postinst`. CI does not run that script.

## Cause

`deb-systemd-invoke` starts no static unit, so `postinst` starts `tenure-mounts.service` itself.

## Fix

The package has an override for that tag, with the reason. The script's own run of lintian is the check, and the tests of the installation follow it.

The run then failed to delete its root, in which the daemon had mounted `/sys/fs/bpf`. The tests now have a mount namespace, and `deb` and `clone` both pass.

## Cost

None.
