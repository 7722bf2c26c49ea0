# T901. `/v1/lost?name=PATH` says that a lost image is not lost

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_lost_image_is_listed_and_forgotten_by_its_path` in `tests/test_paths_in_commands.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A host died with `--image P`. `tenure lost P` listed it, but `tenure serve` gave an empty list.

## Cause

[T791](T791.md)'s look-up was only in the command, so the libraries lacked it too.

## Fix

The client library sends where each path leads, as for a status, and the daemon adds that image's leases to the question.

## Cost

None.
