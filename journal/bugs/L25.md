# L25. A current copy of a disk on another array passes for that disk

- **Status:** open
- **Rank:** 2
- **Test:** `MovedDisks.PassNoDrainCheckForTheOldArray` in `tools/sim/open_bugs/moved_disks_test.cc`
- **Found by:** a tester of the operator's tools
- **Known issue:** If you copy a disk whose header names no WWID to another array, and give hosts that address while images are still on the old array, a dead holder's write there can land after a takeover. Only a reload refuses such a copy, and only once the copy is behind. Move the images first, then zero the copy and run `tenure disk repair`.

## How it showed

A backup of an NBD disk from the current revision was restored on a spare array, and each host was reloaded with its address. The disk went from `stale` to `ok` with no repair.
A holder died with a write queued on the old array, and it landed after its successor's.

## Cause

The drain check for that disk now goes to the new array. The guard of [L21](L21.md) is part of a repair, and this needs none.

## Attempts

A copy of a LUN whose header names its WWID is refused ([H20](H20.md)), and so is one from an earlier revision (L21). A reload is now refused if the disk at a new address lacks the host's last pulse ([L34](L34.md)), which is how this first showed. That leaves:

- **A host that boots with the new address,** or whose old address comes to lead there. It reads what it would from the same array after a restore, which must heal with no operator.
- **A copy that has the host's last pulse,** as one that is made after the old array stopped answering. It reads as a server that has been renamed. The story is of this kind.
- **A copy that does not answer yet at the reload,** as a minority of disks may be down then.
- **A reload from 0.2.0,** which does not say what it has renewed.

Refusing every new address would close only the last three, and would make each renamed server a repair.

## Cost

None.
