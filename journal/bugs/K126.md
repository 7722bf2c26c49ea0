# K126. Some expected failures are not strict, and two LVM stories have never run to their end

- **Status:** open
- **Rank:** 5
- **Test:** `test_every_expected_failure_is_strict` in `tests/test_strictness.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** Shared LVM has had little testing under faults, and some open bugs have tests that show them only now and then.

## How it showed

Expected failures in `tests/slow` may pass unnoticed. Two stories of shared LVM under faults were never finished under QEMU.

## Cause

Those bugs show only in some runs. The stories need a quiet machine for a quarter of an hour.

## Fix

Each such bug needs a story that always shows it, and the suites with guests need a whole run.

## Cost

None so far.
