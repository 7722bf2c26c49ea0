# W8. Installing, upgrading or removing the package resets a `nowayout` host

- **Status:** fixed
- **Rank:** 4
- **Test:** `ParkingTest.AParkedDeviceIsFedThoughItIsUnfitToBeArmed` in `src/watchdog/devices/device_test.cc`; `install_under_systemds_watchdog`, `remove_with_nowayout`, `upgrade_a_parked_host_that_needs_a_reboot`, `upgrade_a_parked_host_with_bad_settings` in `tools/qemu/nowayout.py`
- **Found by:** the history does not say

## How it showed

A host with `nowayout` was reset after a first installation while systemd fed the device, after a removal, and after an
upgrade whose feeder found the kernel's set-up unfit.

## Cause

The package's settings made systemd close the device. The removal stopped the feeder of a parked device. The new feeder
checked the set-up before it adopted.

## Fix

The installation is refused while process 1 has such a device. A removal leaves the feeder running until the next boot,
and says so. A feeder adopts a parked device whatever the set-up is, and checks that when it is asked to arm.
An upgrade leaves the old feeder running if the settings do not load.

## Cost

A host on which systemd feeds such a device needs a reboot before Tenure can be installed.
