# R120. A rescued name can have a lower generation than its image's last holder

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_rescued_names_generation_follows_its_images_last_holder`, `test_a_rescuer_knows_a_taker_with_an_image_by_the_rescues_generation` in `tests/test_aliases.py`; `Starts.ATakerWithAnImageGetsALaterGenerationAndTheRescuerKeepsItsOwn` in `tools/sim/stories/starts_test.cc`
- **Found by:** the work on [T725](T725.md)

## How it showed

A lost name was rescued. Before its taker came, another holder took its image alone and let go. The taker then got the name and the image, under the rescue's older generation. They never wrote at once.

## Cause

A rescue is a grant of the name alone, and passed to its taker as it was.

## Fix

For a taker that has an image, the grant gets a new generation once that image is held. That needs no ballot, as the entry keeps rivals out. The will treats it as a take-back, so a definition stays listed throughout.

The rescuer was told the first generation, so that still names the grant in its calls, in `TENURE_RESCUE` and in the mark that shows that the guest runs.

A request that was waiting for the name, and so had no image yet, could also be given a rescue that came meanwhile. It is now sent to win its image first.

[K512](K512.md)'s test demanded the rescue's own generation of such a taker, which is this bug. It now demands a higher one, and checks in the list that the grant was that rescue.

## Cost

One more write for such a taker. Its generation differs from the one that `rescue` returned.
