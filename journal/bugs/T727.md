# T727. An image stays busy for a moment after its offer is closed, if a presenter was cut short

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_the_image_is_free_once_the_giver_has_closed_its_offer` in `tests/test_relays.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

After `close_offers` had returned, a request with no wait was refused as kept for a handover by the presenter's host.

## Cause

A host that [relays](T680.md) an offer looks at the giver's only once a second.

## Fix

The giver's close returns only once no relay shows. It waits for at most 15 s: a host that is frozen or dead keeps a relay as it keeps any lease, until its verdict.

## Cost

Closing an image's offer takes one more read.
