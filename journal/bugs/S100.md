# S100. A waiter is refused for a local file that is only its lease's name

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_name_that_is_a_path_is_an_image_only_on_shared_storage` in `tests/test_image_waiters.py`
- **Found by:** a tester of [the count](../open-count.md), before its release

## How it showed

`tenure run /var/log/job.log --wait 60 -- job >>/var/log/job.log` was refused whenever it had to wait a second.

## Cause

The refusal of a waiter that has its image open took every name that is a file's path for an image.

## Fix

It asks first whether that file has an identity.

## Cost

None.
