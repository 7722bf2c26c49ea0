# S305. A reload makes a protected device read-only under a holder whose name is a link outside /dev

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_reload_spares_a_holder_whose_name_is_a_link_outside_dev` in `tests/test_protected_devices.py`
- **Found by:** a tester, before the release

## How it showed

`tenure run /srv/vm-1` held a protected device through a link. After a reload or a crash of the daemon, the command's next write was refused.

## Cause

The new daemon found a grant's device again from its name, but only under `/dev`. So it took the device for unused, and withdrew its permit.

## Fix

Each grant's note has its device. A note of 0.4.1's lacks it, so the changelog says to set the key only once such a lease has ended. Until then, only a holder that keeps the device open is spared.
