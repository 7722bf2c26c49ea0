# G7. A test's disk server died now and then, and failed CI

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_disk_outlives_clients_that_hang_up`, `test_only_the_rig_starts_an_nbdkit_that_listens` in `tests/test_rig.py`
- **Found by:** CI

## How it showed

`test_a_host_that_expires_for_failed_writes_blames_the_disks` failed once. The daemon said of disk 1 "Connection refused", where the
test expected "writes fail". The daemon was right: the socket was there, and its server was not.

## Cause

With more than one thread, nbdkit 1.32 fails an assertion (`sock >= 0`) when a client hangs up with requests in flight, as a daemon
does after an error. The rig knew, and passed `--threads=1`, but six tests started nbdkit by hand without it. The failed run threw
the server's output away, so this is inferred. The same command line aborted at the seventh hang-up of a small client, and with
`--threads=1` it outlived 3,000.

Three of those started by hand also went on before the server listened.

## Fix

Every test starts a listening nbdkit through the rig, which passes the option and waits for the server. No assertion changed. The
first test fails if the rig drops the option, and the second fails on the tests as they were.

## Cost

None.
