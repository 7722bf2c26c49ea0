# K133. The README lists only the worst bugs, and many files name no finder

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_the_readme_lists_lost_data_and_wrong_answers_and_links_the_rest`, `test_a_bugs_file_must_tell_its_whole_story` in `tests/test_ledger.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code

## How it showed

The README had ranks 1 and 2 alone. 112 files did not say who found their bug, and 15 lacked how it showed or its cause.

## Cause

`scripts/ledger` asked for neither.

## Fix

It lists every open bug, and demands those parts. Where the history does not name a finder, the file says so.

## Cost

A longer README.
