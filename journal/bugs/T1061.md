# T1061. A rescue whose definition was changed cannot be taken with its image

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_it_is_taken_with_its_image` in `tests/test_settled_rescues.py`
- **Found by:** a tester of rescues, who wrote none of the code

## How it showed

After `define` or `mark_changing`, `tenure run` of an image with `TENURE_RESCUE` waited and exited with 75. The guest never ran, and was no longer listed.

## Cause

Such a change settles the rescue. `BundleTaker::follow_offer` looked for the grant among the open rescues only, and so took it for an offer.

## Fix

It asks whether the grant still waits for a taker.

## Cost

None.
