# Z95. A failover is late while one array flaps and some host lacks another

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_flapping_array_delays_no_failover_on_other_seeds` in `tests/test_crossed_faults.py`
- **Found by:** the sweep of crossed faults
- **Known issue:** While one array restarts every few seconds and some live host lacks another, a failover can be up to 45 s late. Mend that host's path, or take the array offline.

## How it showed

Run 600 of the sweep passes only by its seed: with 8 of 24 others, the lease moved after it was due.

## Cause

The verdict and the drain were on time. The waiter then kept reading the record of the host that lacks an array, for half a minute. The cause is not traced further.

A presenter's second look shifted that run into failing. It now looks again only while it trusts every disk, which shifted the run back and mends nothing.
