# A311. A drain that mends a broken migration leaves the guest defined at its source

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_drain_leaves_none_behind_though_its_migration_breaks` in `tests/libvirt/old_definition_stories.py`
- **Found by:** a tester of the fix of [K734](K734.md)

## How it showed

The destination's libvirtd was killed at the switch, and the guest was restarted there. The drain said that it had moved. After a snapshot and a stop, a start at the source wrote the base.

## Cause

`--undefinesource` acts only if the migration succeeds.

## Fix

Once the guest runs elsewhere, the drain defines it there if it must, with the images that it runs on, and undefines it here. If it cannot, it names the guest.
