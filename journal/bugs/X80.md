# X80. A shutdown waits many minutes for a mounted shared volume

- **Status:** fixed
- **Rank:** 4
- **Test:** `volumes_outlive_the_daemons` in `tools/qemu/lvm.py`
- **Found by:** that story

## How it showed

A host with a mounted logical volume had not rebooted after 400 s.

## Cause

`stop-daemon` took 180 of its rounds for 90 s, and deactivating volumes made each round slow. `blkdeactivate` also passes over a thin pool.

## Fix

It reads the clock, and removes the devices with `dmsetup`.
