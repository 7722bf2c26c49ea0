# K105. A lost lease leaves the list for a request whose client has gone

- **Status:** fixed
- **Rank:** 2
- **Test:** `Starts.AGrantThatNoClientHeardOfLeavesTheGuestLost` in `tools/sim/stories/starts_test.cc`
- **Found by:** a reader who compared the manual with the ledger

## How it showed

The manual admitted it.

## Cause

The receipt followed the grant, whether or not any client heard of that.

## Fix

The receipt waits until 2 s after the answer was sent, or until the client releases, offers or defines the lease. A grant that ends unanswered, or that its client disowns, is given back as a rescue is. The trial hides the lease meanwhile.
A client that dies after its answer was sent counts as a holder that crashed, since nothing shows that it did not read it.

## Cost

A release in those 2 s waits for the receipt.
