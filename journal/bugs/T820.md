# T820. `tenure run --offer` hands an image over under a service's worker

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_it_does_after_a_command_that_succeeded` in `tests/test_image_writers.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A command ended while a younger worker had its image open. The offer was made and taken, and both wrote.

## Cause

[R100](R100.md)'s rule took every offer for its caller's word, which `tenure run` cannot give.

## Fix

After a command, such a process fails the offer, and the lease is released once it has closed the image.

## Cost

A paused guest that a service started for the command also stops the offer.
