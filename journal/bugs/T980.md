# T980. While an array is down, a command that used any service on one of Ceph's ports keeps its lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_so_does_that_of_a_command_that_used_a_service_on_one_of_cephs_ports` in `tests/test_uncovered_writers.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code

## How it showed

A command connected to a local service on one of Ceph's ports, and succeeded. With one array of three down, `tenure run` did not end.

## Cause

[R102](R102.md)'s drain goes only by the port, and Ceph's are 6800 to 7568.

## Fix

A client of Ceph must first connect to a monitor. So the ledger now goes by the monitors' two ports, and not by those 769. [R161](R161.md) is the rest.

## Cost

A command gets no drain if Ceph's monitors have unusual ports, as with any other server.
