# T944. An upgrade stops shared LVM on a host that has activated no volume

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_an_upgrade_restarts_nothing_while_a_stop_waits` in `tests/test_shutdowns.py`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

After `dpkg -i` on a standby, LVM's commands failed with "Cannot access VG shared due to failed lock".

## Cause

[T903](T903.md)'s fix restarts `lvmlockd`, which adopts no group on such a host.

## Fix

The package notes which groups are started, and starts them again afterwards.

## Cost

None.
