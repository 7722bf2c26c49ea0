# L28. A handover can take over half a second on healthy disks

- **Status:** fixed
- **Rank:** 4
- **Test:** `RestingClaims.DoNotRestOnOneOfTwoDisksThatWereSlow` in `tools/sim/stories/resting_claims_test.cc`
- **Found by:** the seeds

## How it showed

Seed 12046150 at `3f382e2`, the only failure among 100,000 from 12000000. Three seconds after the last fault, one host offered a lease, a second asked for it with no wait, and a third presented it.
None of them had an answer 0.52 s later. No promise of safety broke. The story missed its limit at 16 of 20 moments.

## Cause

A takeover was announced, and the second host had lately found two disks slow. They count as slow until the takeover is over, however quickly they answer. One of them then took 12 ms over a read,
so ballots rested on that disk alone. The host's round waited for it with its claim open, and the presenter waited for that claim.

A claim stands aside if every majority *rests* ([N3](N3.md)), and a round is urgent if a majority is not *slow* ([L14](L14.md)). This host met neither condition.

## Fix

A round that is not urgent withdraws its claims while it waits for a disk that rests, as it does for one that falls silent. A rest can begin at any answer, so it looks every 50 ms.
Any bid may be withdrawn at any step, so safety is untouched.

Making such a round urgent was tried first, and undone. Under overload it refilled the arrays' queues, and three stories of a failover missed their limit.

Seed 31019553 made the same complaint at `3f382e2`, and with this fix. It passes since later changes to the protocol, which may only have changed its course. It was not traced, so a second cause may remain.

## Cost

Those claims are made again once the rest or the round is over, which takes up to 3 s. They had to wait that long before, too.
