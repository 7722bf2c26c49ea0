# N3. A claim that gives way to a takeover holds up a handover

- **Status:** open
- **Rank:** 4
- **Test:** `RestingClaims.HoldUpNoHandover` in `tools/sim/open_bugs/resting_claims_test.cc`; `LameBallots.DoNotGiveWayOnceTheyHaveSeenAnOffer` in `tools/sim/stories/lame_ballots_test.cc`
- **Known issue:** For about ten seconds around a host's verdict on arrays that have been slow, a handover can take some seconds longer if a third host asks for the same lease at that moment. Do not poll for a lease that is being migrated.

## How it showed

Seed 404774 at `1df6dfe`: a handover had not finished after 0.5 s. Seeds 8100745 and 8100858 said the same at `f5355df`. They were
not traced here, and in the one that was traced then, the presenter was in a drain check of its own.

## Cause

While ballots give way to a takeover, each rests after any answer that is not quick, for 3.5 s with the default timers. A third
host's ballot rested with its claim open. A presenter does not give way, but it cannot pass a claim.

## Attempts

A ballot that has read the table, and seen an offer there, is urgent until it has withdrawn. That ends the case of the seed, and
its story failed without it.

What is left is a rest between the claim's write and that read, when the host does not know of the offer. Three ways to end it
fail. A presenter cannot safely pass the claim, which may win once the giver closes its offer. Making every ballot urgent would
leave nothing to give way. Making no claims meanwhile would stop all acquires for 11 s, even on disks that are quick again.

Seed 5460 showed the other kind, a presenter in a drain check of its own. That is the cost of [H6](H6.md): a host that trusts its disks blind
makes one check at its first grant, and if that is a handover the guest is paused for those 2 s. The seeds now let the receiver make it beforehand.

## Cost

A host's other ballots are urgent too for those few requests. On slow disks the refusal follows the withdrawal's write.
