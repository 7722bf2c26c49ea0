# T727. An image stays busy for a moment after its offer is closed, if a presenter was cut short

- **Status:** open
- **Rank:** 4
- **Test:** `test_the_image_is_free_once_the_giver_has_closed_its_offer` in `tests/test_relays.py`
- **Found by:** a tester of the fixes, who wrote none of the code
- **Known issue:** After a presenter was interrupted, its host keeps the image for about a second after the giver has closed the offer. Ask with a wait.

## How it showed

After `close_offers` had returned, a request with no wait was refused as kept for a handover by the presenter's host.

## Cause

A host that [relays](T680.md) an offer looks at the giver's only once a second.

## Fix

Left to try is for the giver's close to wait until no relay shows.

## Cost

None.
