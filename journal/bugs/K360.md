# K360. A guest whose destination dies in post-copy has no definition

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_is_published_while_memory_still_arrives` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

The guest had run at its destination for 6 s when that host died. It was listed with no definition.

## Cause

The definition waited for the end of the migration.

## Fix

It is published as soon as the guest runs.

## Cost

None.
