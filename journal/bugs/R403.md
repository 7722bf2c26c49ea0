# R403. A bad sector in a will is neither shown nor mended

- **Status:** open
- **Rank:** 4
- **Test:** `DamagedSlots.AreMendedBeforeAnotherDiskFails` in `tools/sim/open_bugs/unmended_slots_test.cc`
- **Found by:** a tester of the operator's tools, as part of [T645](T645.md)
- **Known issue:** A bad sector in a dead host's will is not shown in status, and is not mended. If another array then goes down, that sector's guest is missing from `tenure lost`, which counts it, until the array returns. Start it by hand. An unreadable head of an unused will keeps its disk degraded until a `tenure maintain` with every disk.

## How it showed

Status, `dump --disagree` and `disk can-stop` saw nothing. An unreadable head of a will or of a log of events outlasted `tenure maintain`.

## Cause

The check of sectors stops before the wills, a sweep copies only slots that have been written, and a maintenance leaves the wills and events unread.

## Fix

A maintenance with every disk now rewrites the heads and listed slots that it cannot read. A reader could refill a damaged slot, but if that write were late it would wipe out the next holder's receipt, and bring a stopped guest back. Left to try: refill it under the lease, and check the slots of listed items.

## Cost

None yet.
