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

The giver's close returns only once no relay shows. A host that is frozen or dead keeps a relay until its verdict, and the call may then time out.

At first it gave up after 15 s and reported success, and the test failed once in 24 runs. On that test's slow disks, the relaying host takes 5.6 to 10 s to read that the offer has gone, and 2.5 to 6.6 s to close its own (8 runs).
So now and then it needed over 15 s. Any limit would make a false success, so there is none. Nor does a status that could not be read count as one with no relay.

## Cost

Closing an image's offer takes one more read.
