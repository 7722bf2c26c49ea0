# S841. A crash spends a pulse's slot though its last copy had ended

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_crash_spends_no_slot_whose_copies_have_ended` in `tests/test_past_seeds.py`
- **Found by:** seed 1550, once the fix of [S180](S180.md) had redrawn it

## How it showed

A host's daemon crashed while one disk was very slow. The next daemon had one slot left there, and a late pulse needs two. It lost another disk 15 s later, and was reset.

## Cause

A pulse that is sent twice counts at its first answer, which is when the daemon noted the slots that had a write under way. Nothing noted the second answer. So two slots waited for a drain check, which a disk of 20 IOPS never passes.

## Fix

Each renewal notes the slots whose writes have ended.

## Cost

None.
