# T980. While an array is down, a command that used any service on a storage port keeps its lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_so_does_that_of_a_command_that_used_a_service_on_one_of_cephs_ports` in `tests/test_uncovered_writers.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code
- **Known issue:** While one of its lease's image disks is down, `tenure run` does not end after a command that has connected to any service on a storage port, such as 6800 to 7568. Name the lease's image or its disk, or give `--image-disk none`.

## How it showed

A command connected to a local service on one of Ceph's ports, and succeeded. With one array of three down, `tenure run` did not end.

## Cause

[R102](R102.md)'s drain goes only by the port, and Ceph's are 6800 to 7568.

## Fix

None was tried. The drain stays, since a late write is worse. Left to try is to note the address too, and to drain only the arrays that can have it.

## Cost

None.
