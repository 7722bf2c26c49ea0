# T725. An image's generations can fall if a request with a name and an image waits for the name

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_waiter_for_a_name_follows_the_images_last_holder` in `tests/test_relays.py`; `test_an_images_generation_is_from_after_its_alias_was_won` in `tests/test_aliases.py`; `PausedWinner.GetsAGenerationFromAfterItsPause` in `tools/sim/stories/paused_winners_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

One host cycled a name, a second that name with an image, and a third the image alone. The second wrote under a lower generation than the third just had, 14 times in 45 s. They never wrote at once.

## Cause

As in [T723](T723.md), the name is won first. Another holder can have the image and let go before the one attempt at it.

## Fix

The request for the name stops once its ballot is won, and its claim stands while the image is tried. It then takes a new generation, and is granted. So it keeps its place in line.

An image's identity had the same fault beside its aliases, so that comes last too.

Taking the name again after the image would lose it to the next in line each time. Raising the generation of a grant would have changed what the will, the notes and watchers had been told.

The first test once timed out while it polled for the name to show as held. A grant does not wait for that write, and a quick release saves it, so on slow disks it need never show. That is by reading: the failure was not repeated.

## Cost

One more write after a wait for a name. An image with an alias takes one more ballot.
