# K355. A `virsh start` that fails takes a lost guest off the list

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_start_by_libvirt_counts_only_from_its_hook` in `tests/test_rescues.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

QEMU exited before its processors ran. `tenure-ha` then did nothing.

## Cause

The guest's own lease is taken before QEMU runs, and that grant ended the listing.

## Fix

That of [K354](K354.md). A start by hand may use another definition, so the hook marks the old one as changing before the start returns.

## Cost

Three more writes in such a start. It no longer clears `hosts_lost`, which takes 10 minutes as after any rescue.
