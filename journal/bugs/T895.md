# T895. A reload just after a command frees its image under a worker

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_restart_forgets_no_command` in `tests/test_image_writers.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

The daemon restarted between the end of `tenure run`'s command and its release. The image moved while a worker wrote.

## Cause

The daemon did not note that its client had run a command, so its successor took the release for the client's word.

## Fix

That is in the client's note.

## Cost

None.
