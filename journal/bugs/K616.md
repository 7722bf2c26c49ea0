# K616. A pasted long dash turns an option into a lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_mistyped_option_or_size_is_refused_by_name` in `tests/test_misread_words.py`
- **Found by:** a tester of restarts, who wrote none of the code

## How it showed

`--definition` was pasted with one long dash. It and its value were taken as leases, and the guest did not come back after its host died.

## Cause

Only a word that starts with a hyphen was taken for an option.

## Fix

Every program refuses a word that starts with another dash, and one like `wait=60` that lacks only its hyphens.

## Cost

Such a name is written as `--lease=NAME`.
