# A104. A protected LUN stays writable after its last share

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_the_last_share_of_a_protected_device_waits_for_its_writers` in `tests/test_flag_owner.py`
- **Found by:** a tester of the fixes of images

## How it showed

A service opened a protected LUN that has no count under a share. The share ended, another host had the LUN alone, and the service still wrote it.

## Cause

A share with no count waited for nobody and set no flag, and `tenure-protect` then spared the writer.

## Fix

A protected device's last share searches for writers before and after its flag, as an exclusive lease does.

## Cost

That share's end walks `/proc` twice.
