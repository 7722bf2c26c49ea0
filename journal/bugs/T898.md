# T898. The libraries' `define` and `forget` do not know an image by its path

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_program_can_define_an_image_and_forget_it` in `tests/test_lost_image_calls.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

`define` said that the host did not hold that generation, and `forget` that a lost image was not lost.

## Cause

The daemon took the image's path for the lease's name.

## Fix

It uses the lease that the client holds by that path. `forget` sends where its path leads, and forgets that image too.

## Cost

None.
