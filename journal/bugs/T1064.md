# T1064. A taker that must wait for a second lease ends the rescue, and its guest runs with no definition

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_taker_that_waits_for_another_lease_keeps_the_rescue` in `tests/test_rescue_remainders.py`
- **Found by:** a tester of rescues, who wrote none of the code

## How it showed

`tenure run db db-volume --wait 6` with no `TENURE_RESCUE`, while another host had `db-volume` for 3 s. The guest ran, `settle` was outdated, and the next death listed it with no definition.

## Cause

A request for all or none tried every lease at once, and gave back those that it had won. That ended the rescue, and the next try was an ordinary grant.

## Fix

Such a request takes a rescue only once it holds all its other parts. So it goes by way of `BundleTaker` even if it has no image.

## Cost

After a refusal, the rescue stays open until its rescuer gives it back or ends. A rescued lease that is named for its image passes its gate twice.
