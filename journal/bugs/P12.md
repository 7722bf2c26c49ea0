# P12. A host never joins on slow arrays

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_host_joins_on_slow_arrays` in `tests/test_late_joins.py`
- **Found by:** the promise check

## How it showed

One simulated host started on arrays that were slow, but within the manual's 2 s. It had not joined after 20 minutes at 1.9 s on disks for
4 hosts, at 1.5 s for 800, or at 1 s for 3,000. `f5355df` fails alike at 4 and 800 hosts.

## Cause

A claim was given up half the expiry after the host had armed, which is 19 s. It takes a dozen round trips, and then read the whole table.

## Fix

A claim gets 20 round trips, up to three quarters of the expiry. The read after it looks for a replaced disk, which the marks and every live host's
record tell of. So it takes the marks and only as many records as fit in a sixteenth of the expiry, from the first live ID on. On disks that
take under 0.4 s that is the whole table of 800 hosts, as before.

## Cost

On slow disks, a host that gives up has 15 s and not 25 s to disarm, and one that joins late has less time for its first renewal.
