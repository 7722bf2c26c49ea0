# Z96. A request can go unanswered for over 15 s after its wait has ended

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_every_request_is_answered_soon_after_its_wait` in `tests/test_past_seeds.py`
- **Found by:** the seeds

## How it showed

In seeds 710675 and 714324, and later 12825.

## Cause

In the first, a request won its ballot late, and then had another 12 s of patience with the list of lost leases. In the third, a row of requests did so for 2 s each.

In the second, a writer stood behind a reader on its own host that waited for a drain. Another's drain is no reason to refuse, so it waited for a turn of its own, and got none.

## Fix

On quick disks, a winner too gives up on that list 12 s after its wait, once it has had 2 s. A request that has had no turn by then is told that an earlier one is waiting. The first seed no longer reaches its case.

## Cost

None.
