# T13. A reload is accepted with settings that leave one disk that takes writes

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_disk_that_fails_writes_does_not_count`, `test_a_disk_that_has_shrunk_does_not_count`, `test_a_disk_that_has_been_replaced_does_not_count` in `tests/test_reload_majority.py`
- **Found by:** tests of the operator's tools

## How it showed

Disk 2 failed writes, had shrunk or was down, and disk 1 was given a wrong address. `tenure restart` went ahead, and the
healthy host was reset.

## Cause

The vetting counted every open header. Reading one does not show that a disk fails writes or has been replaced, and its
size was no longer checked.

## Fix

The daemon tells the vetted program which disks work, and the copy number of each. The program must find a majority of
those same disks usable at the new addresses. A daemon that has no majority itself names none, since new addresses are
then its only hope.

## Cost

A disk that does not work at its old address does not count at its new one, so some edits take two reloads. This refusal
takes 5 s. A daemon of 0.2.0 names no disks, so the reload of an upgrade has only the check of headers and sizes.

## A failure in CI

`test_a_disk_that_fails_writes_does_not_count` once saw its reload accepted, 0.3 s after an earlier one, and the host reset. No log was kept. By reading, there were two ways.
Disks that were still unverified did not count as working, and with no working majority the check is lifted. And a disk whose writes fail counted while it showed as only degraded.
Both are closed. The failure did not repeat in 16 runs before the change, so the cause is not proved.
