# R447. Free huge pages count as room for a guest without libvirt that `tenure-ha` never saw running

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_even_if_its_own_host_runs_no_service` in `tests/test_ha_room.py`
- **Found by:** a second reader of the changed tests

## How it showed

[R426](R426.md)'s test fails if no `tenure-ha` runs on the guest's own host.

Its first expected failure was wrong: it had the very steps of `test_free_huge_pages_are_room`, whose guest has mapped no memory, and so may use either kind. That test is right. A start on the wrong host can fail and be tried on another, while a guest that is refused huge pages may wait for ever.

## Cause

Only `tenure-ha` on the guest's own host notes that it uses no huge page.

## Fix

`tenure run --definition --memory` notes it too, with the same look at `/proc`: after 1 s, and then ever more rarely, down to each 10 s. The service still looks, for guests that a program has defined.

## Cost

One more thread in such a `tenure run`, and one more version of the will for each guest. A guest whose host dies before it has been seen with its memory mapped may still use either kind.
