# T1143. First grants of programs with a second Unix socket queue behind reads of TCP's tables

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_no_grant_waits_for_the_tcp_tables_of_a_program_that_has_only_unix_sockets` in `tests/test_uncovered_writers.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

100 programs with a socket pair each made their first acquire at once. That took 6 s in the place of 1, for a bystander too.

## Cause

[T1060](T1060.md)'s fix read those tables for any second socket, in the queue that all first grants share.

## Fix

It first leaves out the Unix sockets, whose table is quick to read. Asking each descriptor for its protocol could hang, if a user swapped it for a file on FUSE.

## Cost

Programs with other sockets still pay T1060's cost, one after another.
