# K125. Three mutations survive, and the whole set has not run with the present timers

- **Status:** open
- **Rank:** 5
- **Test:** `test_a_claim_that_hears_of_no_replacement_is_noticed` in `tests/slow/test_surviving_mutations.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** Some defences may have no test that would notice their loss.

## How it showed

`replacement-voids-a-claim` survives its story. So do `a-word-on-a-running-host-is-open`, which was caught at `b73a18fb`, and `no-survey-behind-a-queue`, which was not. About 45 stories are pinned to the old timers.

## Cause

In the first story the host reads the marks for another reason. The others are not traced. The whole set takes a build for each of hundreds of mutations.

## Fix

It needs a new story, and a run of every mutation on an idle machine.

## Cost

None so far.
