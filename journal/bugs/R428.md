# R428. A guest whose host dies at the switch of a migration, or during a snapshot, is not listed

- **Status:** open
- **Rank:** 3
- **Test:** `test_one_that_is_stopped_to_migrate_is_listed_until_it_arrives` in `tests/test_libvirt_pauses.py`
- **Found by:** a tester of guests, who wrote none of the code, as part of [T769](T769.md)
- **Known issue:** A guest is neither listed as lost nor restarted if its host dies while libvirt has paused it for a migration or a snapshot, or up to 11 s after QEMU has resumed it by itself. Start it by hand.

## How it showed

Once, under real libvirt: the source died at the switch, and the guest ran nowhere.

## Cause

A lease leaves the will before its offer opens, since whoever takes an offer writes no receipt.

## Fix

T769's fix, to make no offer, cannot serve a migration. To keep the item listed would bring back a guest that had arrived and been stopped, should its source die before it hears that the offer was taken.
Left to try: the taker of such an offer writes a receipt in the giver's will. That adds two reads and a write to each switch, and a taker of 0.4.0 would write none.

## Cost

None yet.
