# O10. A guest's backlog on an array that serves hosts by turns resets its host

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_guests_backlog_does_not_reset_its_host` in `tests/slow/test_guest_backlog.py`; `NbdDiskTest.AnErrorOnTheIdleConnectionIsAnAnswer` in `src/platform/disks/nbd_disk_test.cc`

## How it showed

Real `one-away` under the fair queue reset just the hosts that wrote images. After an error, the lab's client checked its own drain with rounds of probes, gave a round up after 5 s, and sent another.
Those filled its host's turn at the array.

## Cause

A pulse waits behind all that its host has queued. An error makes the host replace its NBD connection, and it used the new one only once a read on its idle connection had succeeded. That read
met the same bout of errors, so the host then needed three turns before it had renewed: a probe on each connection, and the pulse. With 13 s of backlog it has time for one.

## Fix

The server's I/O error on the idle connection counts as an answer. It shows as well as data would that the server is the process that the host first met. So the new connection is ready during the bout, and
the first request after it is the pulse. The simulator's connections do likewise.

No protocol can renew behind a backlog of half the expiry. The lab's client once built such a one with its own drain checks, and `0541cdf` made its rounds start at 4.

## Cost

Requests fail during a bout of errors, where they used to wait for its end, and each failed pulse costs a new TCP connection.
