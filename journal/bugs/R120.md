# R120. A rescued name can have a lower generation than its image's last holder

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_rescued_names_generation_follows_its_images_last_holder` in `tests/test_aliases.py`
- **Found by:** the work on [T725](T725.md)
- **Known issue:** If an image is taken alone between the rescue of a name and a request for that name with that image, the request gets the lower generation. Take the image as a lease of its own, as `tenure run` does, and tag writes with that one's.

## How it showed

A lost name was rescued. Before its taker came, another holder took its image alone and let go. The taker then got the name and the image, under the rescue's older generation. They never wrote at once.

## Cause

A rescue is a grant of the name alone, and passes to its taker as it is.

## Fix

T725's does not apply: the rescuer has been told that generation, and settles or gives back by it. Left to try is for a rescue to take the lost holder's images too, which its will does not tie to the name.

## Cost

None.
