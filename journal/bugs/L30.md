# L30. The judge takes two kinds of cut for one outage

- **Status:** open
- **Rank:** 5
- **Test:** `test_the_judge_lets_a_grant_pass_between_two_kinds_of_cut` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** The lab's and the simulator's judge can report a grant without a majority where held replies are followed at once by a cut of writes only. Read the trace before you believe it.

## How it showed

Seed 13041158 reports promise 5. A host asked while its replies from two disks were held. Its writes then began to fail on all three, the replies were let go, and it was granted the lease 55 ms later.

## Cause

By the trace, which was not checked against the disks' contents: requests land while replies are held, so the claim was on a majority and was acknowledged. The read that follows needs no write. The judge joins the two cuts into one outage.

## Fix

None has been tried.

## Cost

None.
