# W12. `scripts/test-qemu shut_down` cannot pass

- **Status:** fixed
- **Rank:** 5
- **Test:** `shut_down` in `tools/qemu/endurance.py`
- **Found by:** the history does not say

## How it showed

The story allows the doctor no warning but `clock`, and it also warned that `recheck_wwid` was off.

## Cause

The doctor gained that check, and nothing set the option in the guests.

## Fix

The package now turns the option on and reloads multipathd, so the story passes unchanged.

## Cost

None.
