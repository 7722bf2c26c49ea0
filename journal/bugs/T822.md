# T822. A waiter's shell that has the image open keeps the last holder's lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_no_reader_or_writer_of_another_file_does` in `tests/test_image_writers.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A shell opened an image, and ran `timeout tenure run` for it. The last holder's lease stayed `ending` until that wait ran out.

## Cause

[R100](R100.md)'s rule excused only another client's process group, and `timeout` makes a new one.

## Fix

It excused that client's session, and its ancestors. That excused true writers too, so now [every writer counts](../image-writers.md), and a waiter must open its image after the grant.

## Cost

A waiter that has the image open for writing holds up the last holder on its host.
