# T607. `tenure cordon` fails on a host that holds 4,096 leases

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_full_host_can_set_one` in `tests/test_cordons.py`
- **Found by:** a tester of the core, who wrote none of the code

## How it showed

It exited with 69, for lack of room for another lease.

## Cause

The command's own lease counted against the limit.

## Fix

Tenure's own leases may exceed the count by four. An area that is full to its last byte is [R404](R404.md).

## Cost

None.
