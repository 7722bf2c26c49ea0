# L25. A current copy of a disk on another array passes for that disk

- **Status:** open
- **Rank:** 2
- **Test:** `MovedDisks.PassNoDrainCheckForTheOldArray` in `tools/sim/open_bugs/moved_disks_test.cc`
- **Found by:** a tester of the operator's tools
- **Known issue:** If you copy a disk whose header names no WWID to another array, and give hosts that address while images are still on the old array, a dead holder's write there can land after a takeover. Move the images first, then zero the copy and run `tenure disk repair`.

## How it showed

A backup of an NBD disk from the current revision was restored on a spare array, and each host was reloaded with its address. The disk went from `stale` to `ok` with no repair.
A holder died with a write queued on the old array, and it landed after its successor's.

## Cause

The drain check for that disk now goes to the new array. The guard of [L21](L21.md) is part of a repair, and this needs none.

## Attempts

A copy of a LUN whose header names its WWID is refused ([H20](H20.md)), and so is one from an earlier revision (L21). For the rest, no fix was built. A daemon that reloads could refuse a new address,
but that also stops a disk whose server has only been renamed. It would not be a whole fix either: a host that boots with the new address has seen no other, and reads what it would from the disk itself.

## Cost

None.
