# T722. Readers starve an image's writer if they spell the image in two ways

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_writer_gets_into_the_line_that_every_reader_sees` in `tests/test_aliases.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

Four of eight writers timed out after 40 s, while 160 later readers were granted.

## Cause

Since [T660](T660.md), the writer began each round at the first lease in its way. If that was an alias, it never stood in the identity's line.

## Fix

It waits for the lease that refused it last.

## Cost

None.
