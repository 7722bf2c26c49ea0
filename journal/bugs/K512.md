# K512. A rescued lease that is named for its image sits out its whole wait

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_rescue_that_is_named_for_its_image_is_taken_at_once` in `tests/test_rescues.py`
- **Found by:** a tester who followed others' leads, and wrote none of the code

## How it showed

`tenure run /pool/vm.img --wait 40` took its rescue after 40.1 s.

## Cause

It waited for the presented generation to be on offer, to find the image's offer beside it. A rescue never is.

## Fix

The generation of an open rescue waits for no offer.

## Cost

None.
