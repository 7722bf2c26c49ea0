# N11. A handover under random faults is late

- **Status:** fixed
- **Rank:** 4
- **Test:** `RestingClaims.HoldUpNoHandover` in `tools/sim/stories/resting_claims_test.cc`
- **Found by:** the seeds

## How it showed

Seed 21276, one of three that fail from 20000 to 27999. A handover had not finished after 0.51 s.

## Cause

It is [N3](N3.md). In the trace, ballots were giving way to a takeover. The giver's write of its offer was not sent, and a third host stopped after its read of the table, with its claim open.

## Fix

That of N3. The seed passes, but so might it after any change of schedule, so N3's story is the test that counts.

## Cost

As for N3.
