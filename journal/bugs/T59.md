# T59. A watch tells of a leader's end, and then names that leader again

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_term_that_has_ended_is_not_told_again` in `tests/test_watches.py`
- **Found by:** the promise check

## How it showed

With no fault, an observer that had missed a publication heard a term, no leader, the same term and no leader, in 19 of 45 terms. After the fix the same script saw none of 45.

## Cause

The daemon answered from two sources: the host's watch, and a status when that watch might lag. The status did not advance the watch, whose older view then passed as news.

## Fix

The second source is gone. A call that may be ahead of the watch has the watch itself read the table again, and waits for that.

## Cost

A call that has missed a change of term now reads the table too, as one that had missed a value did. Such reads are shared, and 0.1 s apart.
