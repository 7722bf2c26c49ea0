# T1063. The taker of a rescue erases a definition that was confirmed just before it came

- **Status:** fixed
- **Rank:** 1
- **Test:** `ConfirmedGrants.KeepTheDefinitionThatSettledTheirRescue`, `ConfirmedGrants.KeepTheDefinitionThatTheirRescueCopied` in `tools/sim/stories/confirmed_grants_test.cc`
- **Found by:** a tester who checked a record of requests, and wrote none of the code

## How it showed

A rescuer defined its guest, and a `tenure run` of two leases then took the grant. After that host died, the guest was listed with no definition.

## Cause

A call for several leases confirms each grant, which adds a deferred one to the will. A rescue still counted as deferred after it was settled, and to add a lease drops the item that it has.

## Fix

A confirmation adds a lease only if it has no item. That also covers a grant that is defined while it is tentative, or that took back its own offer.

## Cost

None.
