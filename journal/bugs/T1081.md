# T1081. Autostart brings a lost guest back without a disk that it had

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_but_not_without_one_of_them` in `tests/test_libvirt_stale_starts.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A guest with autostart migrated, and got a second disk. After a power cut its first host booted it with one, and it left the list.

## Cause

The fix of [T1023](T1023.md) compared the disks in one direction only, and not at all for a start with no disk.

## Fix

With autostart set, a lost guest must also write every image that it wrote then.

## Cost

Such a guest waits for `tenure-ha`, or for `tenure lost --forget`, even if that disk was plugged in only until its next stop. Disks that it only read are not compared, so that a change of a CD stops no start.
