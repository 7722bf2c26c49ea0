# T622. An image's generations fall, and `who` names a waiter as its holder

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_waiter_for_an_image_does_not_hold_its_name`, `test_nor_does_it_keep_the_image_from_a_holder_of_the_name` in `tests/test_image_paths.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

Two hosts waited for an image, one with `--image` and one by its path as a name. The second wrote last, under the lower generation, and `who` had named it all along.

## Cause

A call took its leases in the order of their names. A path sorts before the image's own lease, so it was won as the wait began.

## Fix

The name of an image is taken only once the image is held. A call that waits keeps nothing ([T660](T660.md)), so no waits form a cycle.

## Cost

A lease with a name and an image takes one more ballot.
