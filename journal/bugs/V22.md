# V22. A destination that dies in its drain leaves its host refusing requests

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_destination_that_dies_in_its_drain_leaves_its_host_usable` in `tests/test_libvirt_handovers.py`
- **Found by:** a second reading of the fix of T18

## How it showed

A QEMU that had won two offers was killed while it waited for its drain. Its host then refused an acquire with "a host's clients may wait for at most 65536 leases".

## Cause

The fix of [T18](T18.md) cancelled requests that had been decided, so the count of open ones went below zero.

## Fix

Only those that are undecided are cancelled.

## Cost

None.
