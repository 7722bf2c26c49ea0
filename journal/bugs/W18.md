# W18. A host whose claim of an ID fails while a write is stuck is reset

- **Status:** open
- **Rank:** 4
- **Test:** `StuckClaims.AHostThatHasNotJoinedIsNotReset` in `tools/sim/open_bugs/stuck_claims_test.cc`
- **Found by:** the review of release 0.2.0
- **Known issue:** A host that is joining can be reset if one array goes away at that moment and its claim then fails. It has no leases yet. Start `tenured` before other work, and not while arrays are being restarted.

## How it showed

In the simulator, one array stalls for ten minutes as a host begins to claim an ID, and a second for 20 s. The host is reset without having joined.

## Cause

By reading: it gives the claim up after 19 s, and may not disarm while the kernel has its write. With no ID it cannot renew either. Whoever gets that ID relies on the
claimant's writes having ended by its deadline.

## Attempts

None. A claimant that cannot disarm could go on trying until its expiry, which would mend this story, but not a claim that is lost to another host.

## Cost

None so far.
