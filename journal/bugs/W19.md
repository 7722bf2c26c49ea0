# W19. A daemon that restarts while one link is silent can get its host reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `FaultyDeviceTest.ADaemonOpensADiskAgainWhileItsFirstReadHangs` in `src/platform/disks/direct_disk_test.cc`; `crash_while_a_path_hangs` in `tools/san/crashes.py`
- **Found by:** `scripts/test-san`

## How it showed

In one run of `crash_while_a_path_hangs`, the new daemon resumed, then wrote to only one of the three disks, and the host was reset. The guest's log of that time was lost in the reset.

## Cause

By reading: opening a disk reads its start, once and with no limit. Multipath avoids a silent path only when a request is already stuck on it, so each disk's first read may take that path, and hang for 50 s.
Any later request is given up when others overtake it.

## Fix

While an opening has not ended, the daemon begins another each second, with up to four at once, and uses the first that succeeds. The unit test fails under the mutation `a-hung-opening-is-tried-again`.
The story then passed in two runs of two, which is too few to prove that this was its cause.

## Cost

Up to three more threads wait on a disk that is stalled as it is opened.
