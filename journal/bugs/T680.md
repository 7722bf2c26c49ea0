# T680. A reload during an image's handover makes its open offer outdated

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_offer_can_still_be_taken` in `tests/test_relays.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A daemon was reloaded as it took a file's offer. The presenter and the giver were both told that the lease had moved on, while it stayed on offer.

## Cause

A presenter wins the bundle's offers one by one. The next daemon released the one that it had won, and since [K216](K216.md) a free companion means that somebody has had the image. A cancel did the same.

## Fix

Such a companion is *relayed*: the presenter's host offers it again, with the same tie, until the first lease's offer has gone. A note has the next daemon do so too. Taking a free alias afresh was weighed, and would have brought K216 back in a rolling upgrade.

## Cost

A host that relays cannot leave until the giver closes its offer. A presenter whose image another process holds is now busy, and outdated only once that ends.
