# A309. `tenure drain -- --undefinesource` moves no defined guest

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_drain_leaves_none_behind_though_its_migration_breaks` in `tests/libvirt/old_definition_stories.py`
- **Found by:** a tester of the fix of [K734](K734.md)

## How it showed

Each migration failed with "option --undefinesource already seen".

## Cause

The drain had begun to pass that option itself.

## Fix

It leaves out any option of its own that the operator has given.
