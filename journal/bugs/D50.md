# D50. A restored guest's leases show as `ending` while it runs

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_wait_for_an_earlier_guest_is_not_shown_as_its_successors` in `tests/alone/test_unsent_bytes.py`
- **Found by:** tests of libvirt

## How it showed

A guest was saved and restored on one host, while some write of that host was slow. From then on every host showed its leases as `ending`, and told rivals that their holder had ended.

## Cause

The saved guest's offer had been taken by the restored one. The daemon then waited for the saved guest's writes, and reported that wait by the lease's name alone, which marked the new grant.

## Fix

Each report of such a wait names its generation, and is dropped if the lease has been granted since.

## Cost

None.
