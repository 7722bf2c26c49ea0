# R502. A LUN that a host with no active volume adds is not guarded at once

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_lun_that_a_host_with_no_volume_adds_is_guarded_at_once` in `tests/test_lvm_changes.py`
- **Found by:** the work on K208
- **Known issue:** After a `vgextend` on a host with no active volume, `tenure run --image` can get the whole new LUN until a host that has one runs an LVM command. Run `vgs` on such a host afterwards.

## How it showed

One host had a volume active, and another ran `vgextend`. The whole new LUN was then granted to a writer.

## Cause

Only hosts with volumes share the LUNs, and they learn of a new one at their next command.

## Fix

No volume is mapped there meanwhile, and none can grow there while the writer runs. But a shared volume that another host has grown and deactivated can be refreshed, as LVM reads on without a lock. Left to try: every host that has started the group shares its LUNs.

## Cost

None.
