# K216. One offer is won twice, the second time after another host has rewritten the image

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_an_offer_whose_image_has_moved_on_is_outdated` in `tests/test_bundles.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A lease with a name and an image was offered. One host took the image alone, by its own generation, and rewrote it. Another then presented the name's generation, and won.

## Cause

Nothing on the disks said that the two were offered together. An image that was no longer at the giver's host was taken afresh, as if the giver had never had it.

## Fix

The two offers are [tied](../tied-offers.md). If the name's offer is tied to the presenter's image, and that has moved on, the presenter gets `kOutdated`.

## Cost

It caused [T680](T680.md). A host of 0.4.0 ties nothing, so its offers are protected only once it is upgraded.
