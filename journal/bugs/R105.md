# R105. The daemon uses freed memory when a grant ends in two ways at once

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_grant_may_end_by_its_scope_and_by_its_holders_exit_at_once` in `tests/test_request_sequences.py`
- **Found by:** its author, on a rerun of K207's case. It was in no release.

## How it showed

A daemon fell silent as a holder exited while its lease was waiting for a child.

## Cause

The fix of [K507](K507.md) added an index of grants by number, and left ended ones in it.

## Fix

A grant leaves the index as it ends. The test needs a race: without the fix it failed one run in three.

## Cost

None.
