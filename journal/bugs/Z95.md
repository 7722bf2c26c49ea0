# Z95. A failover is late while one array flaps and some host lacks another

- **Status:** fixed
- **Rank:** 4
- **Test:** `UnsureWinners.KeepOutNoHostThatHasEveryArray` in `tools/sim/stories/unsure_winners_test.cc`; `test_a_flapping_array_delays_no_failover_on_other_seeds` in `tests/test_crossed_faults.py`
- **Found by:** the sweep of crossed faults

## How it showed

Run 600 of the sweep passed only by its seed. At `8d9a47cb` the lease moved up to 28 s late with 5 of 149 others.

## Cause

The host that lacked an array won the takeover. Before its grant it must read the dead host's will, from every disk or from a majority that has been connected for a fence time. With a second array flapping, it had neither.
It kept its claim while it tried, so the waiters that had all three stood behind it. They got in only when it chanced to lose its vote for 2 s.

A presenter's second look once shifted that run into failing. It now looks again only while it trusts every disk, which shifted the run back and mended nothing.

## Fix

A winner withdraws if a read of the wills has asked every disk in vain, and a peer has a disk that it lacks. It claims again once it has read them. All 149 seeds pass.
If every host lacks that disk it keeps its claim, as no other would do better.

## Cost

Each such winner still holds the others up for half a second, and needs a second ballot.
