# T920. A presenter that is cancelled during its grant's search of `/proc` spends the offer

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_grant_looks_at_no_other_processes_descriptors` in `tests/test_image_writers.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code

## How it showed

Ten of ten presenters that were cancelled after 60 ms got nothing, and their givers could not take the image back.

## Cause

[R100](R100.md)'s search for those that have the image open came between the win and the answer.

## Fix

That search is undone.

## Cost

R100 is as wide as it was before it.
