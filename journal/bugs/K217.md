# K217. A presenter is granted another process's offered image

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_presenter_takes_no_image_that_was_offered_apart` in `tests/test_bundles.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

One process offered an election, and another on that host an image. The election's presenter named that image too, and got both. The image's own taker was outdated.

## Cause

The image's offer was matched to the name's by their host alone.

## Fix

A presenter takes only an offer that is [tied](../tied-offers.md) to its own name and generation. Any other image is asked for afresh, and so is busy.

## Cost

As for [K216](K216.md).
