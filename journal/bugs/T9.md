# T9. If one of two arrays cannot drain at a migration, the guest can resume nowhere

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_offers_open_together` in `tests/test_libvirt_handovers.py`; `test_a_source_that_cannot_drain_one_of_two_arrays_keeps_its_guest` in `tests/libvirt/switch_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

The source had lost its path to one of the guest's two arrays. The migration failed, and the source's resume was told that a lease had moved on.

## Cause

Since [V2](V2.md), each offer opened after its own drain. The destination won some, and could not hand them back.

## Fix

A process's offers open together. A destination that has won has 20 s from then for its own check. If it loses its array in just that time, the guest still needs the operator's word to resume, as after any failure of a destination that has taken the offer.

## Cost

None.
