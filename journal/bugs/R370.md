# R370. An unfit watchdog is refused only a fence time after the daemon starts

- **Status:** fixed
- **Rank:** 5
- **Test:** `FeederServerTest.ACheckRefusesAnUnfitDeviceUnlessItIsArmed` in `src/watchdog/feeder/feeder_server_test.cc`; `refusals` in `tools/qemu/devices.py`
- **Found by:** the QEMU suite

## How it showed

With softdog, `tenured` told systemd that it was ready, wrote to the disks, and was refused 36 s later.

## Cause

Only arming asked whether the device is free and can fire. A host with no running peer now waits a fence time before it arms.

## Fix

The feeder's answer to `check`, which a daemon asks for before it opens a disk, includes that look unless the device is armed. Arming still makes its own.
What shows only once the device is open, such as a lack of magic close or a timeout that is too coarse, is still refused then, since opening starts the timer.

## Cost

None.
