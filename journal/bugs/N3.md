# N3. A claim that gives way to a takeover holds up a handover

- **Status:** fixed
- **Rank:** 4
- **Test:** `RestingClaims.HoldUpNoHandover` in `tools/sim/stories/resting_claims_test.cc`; `LameBallots.DoNotGiveWayOnceTheyHaveSeenAnOffer` in `tools/sim/stories/lame_ballots_test.cc`
- **Found by:** the history does not say

## How it showed

Seed 404774 at `1df6dfe`: a handover had not finished after 0.5 s. Seeds 8100745 and 8100858 said the same at `f5355df`. They were
not traced here, and in the one that was traced then, the presenter was in a drain check of its own.

## Cause

While ballots give way to a takeover, each rests after any answer that is not quick, for 3.5 s with the default timers. A third
host's ballot rested with its claim open. A presenter does not give way, but it cannot pass a claim.

## Fix

A ballot that must rest withdraws its claim, by a write that does not give way, and begins again after the rest: see `RightOfWay`. Any bid may be cancelled at any step, so safety is untouched.
A ballot that has seen an offer is urgent until its withdrawal is on a majority, and so is the giver's write of the offer.

A presenter can also be in a drain check of its own, which is the cost of [H6](H6.md): a host that trusts its disks blind makes one at its first grant.

## Cost

Ballots that were under way on a crowded array lose their progress at each takeover. A claim may still rest for the 1.5 s in which its host [tests for a queue](G2.md).
