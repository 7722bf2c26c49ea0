# W3. systemd's `...WatchdogSec=default` is read as off

- **Status:** fixed
- **Rank:** 1
- **Test:** `Doctor.DoesNotTakeTheDevicesOwnTimeoutForOff` in `src/cli/doctor/doctor_test.cc`; `systemds_default_timeout` in `tools/qemu/devices.py`
- **Found by:** the history does not say

## How it showed

With `RuntimeWatchdogSec=default`, the doctor said that systemd left the device alone. When the feeder died, process 1
fed the device, the host was never reset, and its writes followed its rival's. With the other two settings at `default`,
the daemon joined.

## Cause

`systemctl show` prints `default` as `infinity`, which was counted as off. It means that systemd uses the device, with
the timeout that it has.

## Fix

Only `0` is off. The doctor and the daemon share that check.

## Cost

A host with one of those settings no longer joins until it is `off`.
