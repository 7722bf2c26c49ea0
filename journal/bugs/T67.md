# T67. The black-box check can never add `--vacated` to a repair

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_refused_repair_is_tried_again_as_the_refusal_says` in `tests/test_blackbox_repair.py`
- **Found by:** tests of the core

## How it showed

In `scripts/test-blackbox --seed 82071 --no-traps --hosts 6 --length 80`, every daemon restarted while a disk was blank. The repair was refused 75 times, and three lines broke.

## Cause

The check's operator looked for the refusal in stdout, and the command prints it on stderr.

## Fix

It reads both. No limit, timing, workload or seed has changed.

## Cost

None.
