# W4. Any local user can keep a host from joining, and can get a `nowayout` host reset

- **Status:** fixed
- **Rank:** 3
- **Test:** `WatchdogProgram.IsNotLockedOutByWhoeverCanReadTheDevicesState` in `src/watchdog/program_test.cc`; `DeviceFacts.ADescriptorThatOnlyNamesTheDeviceIsNoUser`, `ParkingTest.AParkedDeviceIsTakenOverOnceItIsNoLongerBusy` in `src/watchdog/devices/device_test.cc`; `outsiders_at_the_device` in `tools/qemu/nowayout.py`
- **Found by:** the history does not say

## How it showed

A user in no group locked the device's `state` in sysfs, and the daemon could not join. With that, or an `O_PATH`
descriptor of the device, a new feeder did not take a parked device over, and the host was reset ten minutes later.

## Cause

Feeders locked a file that all can read. Any link in `/proc/*/fd` was taken for an open, and adoption was tried only
once.

## Fix

Feeders lock a file of mode 0600 in `/run`. A parked device is simply opened, and the search of `/proc` only words a
refusal that is certain. It passes over descriptors that can neither read nor write. Adoption is tried again every 10 s.

## Cost

A feeder for a real device must be able to write to `/run`. It does not share a lock with one of 0.2.0, but the kernel
lets only one open the device.
