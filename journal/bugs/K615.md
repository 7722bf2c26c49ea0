# K615. `--memory 4096` means bytes, and `--memory 4 GiB` takes a lease named `GiB`

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_mistyped_option_or_size_is_refused_by_name` in `tests/test_misread_words.py`
- **Found by:** a tester of restarts, who wrote none of the code

## How it showed

Three guests of 4 GiB were started on a host that had room for one.

## Cause

The option took a bare number, and any further word is a lease.

## Fix

A size needs its unit in the same word. A unit after a time, as in `--wait 5 min`, is refused too, and so is a second file after `--image`.

## Cost

Such a lease is written as `--lease=min`.
