# K219. `--forget=false` forgets a guest, and an empty `--shared=` makes the next lease shared

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_flag_that_is_false_is_off_and_numbers_are_decimal`, `test_it_is_bad_usage`, `test_no_program_takes_the_next_word_for_an_empty_value` in `tests/test_misread_words.py`
- **Found by:** a tester who compared the code with what it assumes of other programs, and wrote none of it

## How it showed

`tenure lost --forget=false g1` forgot the guest. `tenure run --shared=$UNSET vm1` held `vm1` only shared.

## Cause

CLI11 counts a flag whatever its value, and reads `--name=` as `--name`.

## Fix

Flags are read by their values. All four programs refuse an option with nothing after its equals sign.

## Cost

None.
