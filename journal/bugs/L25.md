# L25. A current copy of a disk on another array passes for that disk

- **Status:** open
- **Rank:** 2
- **Test:** `MovedDisks.PassNoDrainCheckForTheOldArray` in `tools/sim/open_bugs/moved_disks_test.cc`
- **Found by:** a tester of the operator's tools
- **Known issue:** If you copy a disk whose header names no WWID to another array, and hosts come to use the copy while images are still on the old array, a dead holder's write there can land after a takeover. A reload refuses such a copy, but a boot does not, nor an upgrade from 0.2.0, nor an address that stays the same. Move the images first, then zero the copy and run `tenure disk repair`.

## How it showed

A backup of an NBD disk from the current revision was restored on a spare array, and each host was reloaded with its address. The disk went from `stale` to `ok` with no repair.
A holder died with a write queued on the old array, and it landed after its successor's.

## Cause

The drain check for that disk now goes to the new array. The guard of [L21](L21.md) is part of a repair, and this needs none.

## Attempts

A copy of a LUN whose header names its WWID is refused ([H20](H20.md)), and so is one from an earlier revision (L21). A reload is refused unless the disk at a new address
proves to be the old one ([L34](L34.md), [L37](L37.md)). That leaves:

- **An address that comes to lead to the copy,** or to a mirror that takes the old disk's writes. The story is of this kind. A host reads and is told exactly what it would be by the same array
  after a restore, which must heal with no operator, so no host can tell.
- **A host that boots with the new address,** or has never renewed at the old one. The header cannot name an address, as hosts may differ in theirs. A note of the addresses on each host's own
  file system has not been tried. It would miss a host that is new or reinstalled, and one such host is enough.
- **A reload from 0.2.0,** which does not say where its disks are.
- **A copy with the last pulse, while the old address leads to another disk,** as a blank one does.

## Cost

None.
