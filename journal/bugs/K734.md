# K734. A drain replaces a right persistent definition with a stale one

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_it_is_replaced_when_the_guest_comes_there`, `test_until_then_it_starts_nothing`, `test_a_pending_change_outlasts_a_start_on_the_guests_own_host` in `tests/libvirt/old_definition_stories.py`
- **Found by:** a tester of 0.5.0

## How it showed

A guest was defined on two hosts, got a snapshot on the first, and was rescued on the second. A drain took it home with `--persistent`. Its next `virsh start` wrote the snapshot's base.

## Cause

`virsh create` leaves the host's old persistent definition under the running guest. So does a migration without `--persistent`. And each drain left one behind.

## Fix

When a guest comes from another host to one that has it defined with other images, the hook notes that durably before the guest runs. A start from the noted images is refused. Once libvirtd can be asked, the hook gives that definition the guest's present images, and keeps the old XML.
It does the same to any definition that would write a backing file of the running guest, which mends those that 0.5.0 has left. A drain passes `--undefinesource`.

To refuse alone would have left the operator with no right XML once the guest had stopped. A rescue on the guest's own host is left out, as a difference there is a pending `--config` change.

[A300](A300.md) is what this leaves.

## Cost

A drained guest loses its autostart.
