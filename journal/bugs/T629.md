# T629. A taken offer of a partition keeps its LUN shared for good

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_taken_offer_keeps_no_share_of_its_lun` in `tests/test_bundles.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A client offered a partition, and never closed the offer. Long after it had been taken and released, the LUN was refused, and the giver's host could not leave.

## Cause

The node closes a taken offer by itself, and nothing told the bundle that had the other leases.

## Fix

The daemon looks at each offered bundle every second, and gives up its companions once its offer has closed.

## Cost

None.
