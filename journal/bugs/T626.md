# T626. Two hosts hold an image by the same path, and both write

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_waiter_gets_the_image_that_its_path_leads_to_by_then` in `tests/test_image_paths.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A holder pointed a link at a new image, and released. A host that had been waiting by that link was granted the old image, and wrote the new one beside a third host.

## Cause

The path was looked up only when the request was sent.

## Fix

The library looks again at each grant. If the path leads elsewhere, it gives back all that its caller has not heard of, and asks again for the rest of the wait.

## Cost

Each image is looked up twice.
