# Z96. A request can go unanswered for over 15 s after its wait has ended

- **Status:** open
- **Rank:** 3
- **Test:** `test_every_request_is_answered_soon_after_its_wait` in `tests/test_past_seeds.py`
- **Found by:** the seeds
- **Known issue:** Under faults, a request for a lease can, rarely, have no answer 15 s after its wait has ended. Cancel it and ask again.

## How it showed

Seeds 710675 and 714324 show it at `f29adb4e`.

## Cause

It is not traced, and it needs a story.
