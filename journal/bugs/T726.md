# T726. A giver cannot take its image back if a presenter was cut short and its host then died

- **Status:** open
- **Rank:** 4
- **Test:** `test_the_giver_can_take_it_back_if_the_presenters_host_then_dies` in `tests/test_relays.py`
- **Found by:** a tester of the fixes, who wrote none of the code
- **Known issue:** If a presenter of an image is interrupted and its host dies while the offer is open, the offer is used up. Close it, and start the guest afresh.

## How it showed

A presenter was ended after it had won the image, and its host died. The giver's take-back was outdated, though no client had been granted anything.

## Cause

The [relayed](T680.md) offer is void once its host is dead, and a free image counts as having moved on.

## Fix

Taking a free image afresh is [K216](K216.md). So is believing a relay that the dead host's last record still shows: after its verdict, a third host can take the image, write and let go, and that leaves no trace.
Neither was built. Left to try is for the giver's host to take a relayed offer back before that verdict.

## Cost

None.
