# U9. Words on the command line are silently taken for something else

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_it_is_bad_usage`, `test_a_lease_can_be_called_plus_plus` in `tests/test_misread_words.py`
- **Found by:** the history does not say

## How it showed

`tenure disk gone ""` declared disk 0 gone, `+010` was 8, and `tenure run vm ++` ran without the lease `++`. The
reproducers failed without the fix.

## Cause

CLI11 reads an empty word as 0 or as an option that was not given, reads numbers as C does, and takes `++` for the end
of a subcommand.

## Fix

A whole number must be decimal digits, a timer must not be empty, and a bare `++` is refused.

## Cost

Hexadecimal numbers and signs are no longer accepted.
