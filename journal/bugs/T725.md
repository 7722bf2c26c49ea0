# T725. An image's generations can fall if a request with a name and an image waits for the name

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_waiter_for_a_name_follows_the_images_last_holder` in `tests/test_relays.py`
- **Found by:** a tester of the fixes, who wrote none of the code
- **Known issue:** A lease with a name and an image can get a lower generation than a brief holder of just that image before it. Ask for an image in one way on every host.

## How it showed

One host cycled a name, a second that name with an image, and a third the image alone. The second wrote under a lower generation than the third just had, 14 times in 45 s. They never wrote at once.

## Cause

As in [T723](T723.md), the name is won first. Another holder can have the image and let go before the one attempt at it.

## Fix

Taking the name again after the image would lose it to the next in line each time. It was not built. Left to try is to raise a tentative grant's generation as it is confirmed.

## Cost

None.
