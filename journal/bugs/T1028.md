# T1028. A guest whose destination dies just as it arrives is not restarted

- **Status:** open
- **Rank:** 3
- **Test:** `test_and_one_whose_destination_dies_as_it_arrives` in `tests/test_libvirt_pauses.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** If a migration's destination dies within about a second of the switch, the guest runs nowhere, and `tenure lost` may not show it. Start it by hand.

## How it showed

Under real libvirt, in 4 of 4 runs that aimed at that moment. In three, the guest's lease was not listed at all.

## Cause

The source lists the guest only until its offer is taken. The destination lists it a moment after its grant, and has its definition only after the hook's `virsh dumpxml`.

## Left to try

No fix has been tried. The destination would have to list the guest, with its own definition of it, before it takes the offer. Wills have no item for a lease that is not yet held.
To copy the source's definition would not do: it can name images that the migration has left behind.
