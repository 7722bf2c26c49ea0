# R570. A file that is on offer, draining or replaced can show its alias's generation

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_and_the_status_of_a_file_that_is_on_offer`, `test_or_is_draining`, `test_a_file_that_has_taken_a_held_ones_path_shows_no_generation` in `tests/test_image_paths.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

It is the rest of [T1101](T1101.md). Release 0.4.0 has one row for an offered file.

## Cause

Only their labels show that two leases stand for one image, and an offer or a dead holder's lease has none. A new file at the path has only the alias in common with the held one.

## Fix

A list of all leases leaves out each offer that is tied to another, so an offered file has one row, with the generation that `--take` needs.

Where nothing links an alias to its image, the answer shows no generation. So it is for a file that has taken a held one's path. Of one process's draining images, only the highest generation is shown, which cannot be an alias's.

## Cost

A draining file still has two rows. `tenure who --image` gives each draining image's own generation.
