# K617. The fanotify marks of released images stay

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_daemon_keeps_no_mark_on_an_image` in `tests/test_image_writers.py`
- **Found by:** a tester of restarts, who wrote none of the code

## How it showed

A host held one image for good, and 200 others for a moment each. Its daemon kept 201 marks, each of which pinned an inode.

## Cause

The marks ended only with their group, once no image was watched.

## Fix

The record of opens is deleted. [Every writer counts](../image-writers.md), so it no longer matters when one opened the image.

## Cost

None.
