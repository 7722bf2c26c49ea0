# K812. Beside a dead array, hosts make their own gaps, and a death then stops grants

- **Status:** open
- **Rank:** 4
- **Test:** `test_free_leases_are_granted_while_a_host_is_dead` in `tests/test_dead_arrays.py`
- **Found by:** a stress test of 0.5.0, on real processes
- **Known issue:** With one array down and the others at 70 ms or more, free leases can be refused from a host's death until its verdict. The reason, "has renewed late", is false. Vote the dead array out.

## How it showed

Twelve hosts, with the two other arrays at a steady 120 ms. After a host died, up to 109 of 126 new names were refused.

## Cause

A pulse's read-back waits behind this host's other reads, and the next pulse waits only 100 ms for it. One that is overtaken counts as a gap.

## Left to try

Send the pulse's read-back first, in a lane of its own, and never overwrite a slot that it has yet to read.
