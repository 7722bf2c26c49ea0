# X81. Shared groups are not started at boot if the daemon's first start fails

- **Status:** open
- **Rank:** 4
- **Test:** `test_shared_groups_are_started_again_after_a_failure` in `tests/test_packaging.py`
- **Found by:** `volumes_outlive_the_daemons` in `tools/qemu/lvm.py`
- **Known issue:** If `tenured` fails once at boot, the host's shared LVM groups stay stopped, so it cannot activate their volumes. Run `vgchange --lock-start`.

## How it showed

On two starved guests, `lvmlockd` came up before a restarted `tenured`. `lvmlocks.service` said "Start a lock manager, lvmlockd did not find one running".

## Cause

`After=tenured.service` waits only for the daemon's first start, and nothing starts `lvmlocks.service` again.

## Fix

None yet. A drop-in for that unit with `Restart=on-failure` should do. The test only looks for one, so try it in a guest too.
The story's `start_group` should then name the group: without a name, `vgchange` seems to succeed before the LUNs have appeared.
