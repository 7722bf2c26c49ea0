# T1060. A program that connected to its storage before its first grant gets no drain

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_even_if_it_connected_before_its_first_grant`, `test_but_not_if_it_is_the_server_or_another_process_has_connected` in `tests/test_uncovered_writers.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A program connected to its array's NBD port, took a lease, and left its block with a write unanswered. That landed 5 s after another host's grant.

## Cause

[R103](R103.md)'s drain goes by the holder's ledger, which saw only the connections that were made after its first acquire.

## Fix

Once the ledger has begun, the daemon looks at the sockets that the cgroup's processes have already.

## Cost

A process's first grant waits for a list of its descriptors. If it has a socket of another kind than Unix, it and the first grants behind it also wait for two tables in `/proc/net`, which took 38 ms of CPU on a machine with 660 connections. One with over 65,536 descriptors counts as connected.
