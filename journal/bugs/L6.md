# L6. `tenure disk gone` succeeds while other hosts still use the array

- **Status:** fixed
- **Rank:** 1
- **Test:** `GoneGuard.IsRefusedWhileOtherHostsReachAnArrayThatMaintenanceLeftOut`, `GoneGuard.IsRefusedWhileAHostRenewsOnThatArrayInASpareSlot`, `GoneGuard.IsRefusedWhileAPeerReachesABlankLunOnThatArray` in `tools/sim/stories/gone_guard_test.cc`; `Repair.IsRefusedWhileTheOnlyHostOnTheOldArrayRenewsThereInASpareSlot` in `tools/sim/stories/repairs_test.cc`
- **Found by:** the history does not say

## How it showed

The command succeeded while a peer read the disk as `foreign`, or renewed on it in a spare slot. The first two stories
failed without the fix.

## Cause

It asked which disks had acknowledged a host's pulse in slot 0, and not which it reaches. A repair's check for images on
the old array did the same.

## Fix

A pulse says which disks answer its host, and which of them it uses. `disk gone` goes by the first, and a repair by the
second. A pulse that does not say is no answer.

## Cost

Three more bytes in a pulse, which 0.2.0 ignores. While a host runs 0.2.0, `disk gone` exits with 69 after a fence time
and three renewals, and names it.
