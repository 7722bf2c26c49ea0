# L34. A reload takes a copy of a disk at a new address for that disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_reload_takes_a_renamed_disk_and_refuses_a_copy` in `tests/test_restart_hazards.py`
- **Found by:** tests of the operator's tools, as [L25](L25.md)

## How it showed

A backup of an NBD disk was restored on a spare array, and each host was reloaded with its address. The disk went from `stale` to `ok` with no repair.
A holder died with a write queued on the old array, and it landed after its successor's.

## Cause

The copy has the disk's label, so it passed for that disk after a loss of writes. Drain checks then went to the new array.

## Fix

A server that has only been renamed has the last pulse that it acknowledged, and a copy lacks it. So the daemon tells the program that it vets where each disk is, and which pulse that was.
If an address now leads elsewhere, even by a name that resolves differently, the program reads the host's ring there. Without that pulse the reload is refused, and the daemon goes on as it was.
The message names the way to move to the copy, which ends in `tenure disk repair --vacated`.

A disk that the daemon has found unshared is exempt, so that a host can be led back from a snapshot. A copy that has that pulse is [L37](L37.md).

## Cost

One read for each disk that has a new address. A disk that is both restored and renamed must be zeroed and repaired.
