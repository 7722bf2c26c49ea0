# K773. A drain says "moved" of a guest that has lost its definition

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_has_not_moved_if_it_has_lost_its_definition_on_the_way` in `tests/libvirt/drain_stories.py`
- **Found by:** a tester of 0.5.0

## How it showed

The destination's will was full. The guest arrived with its definition refused and a memory of 0. The drain said that it had moved, and sent a second guest to a host with room for one.

## Cause

The drain accepted a definition that was changing, and counted only the memory that wills showed.

## Fix

A guest has moved once its definition is as good as it was. Otherwise it is named, and that host is passed over. Memory that no will shows is counted as in [K780](K780.md). [A303](A303.md) is what this leaves.
