# O7. After arrays or daemons restart, the fleet fills the arrays with its checks

- **Status:** open
- **Rank:** 4
- **Test:** `test_the_fleet_leaves_room_on_arrays_that_have_just_restarted` in `tests/slow/test_crowded_arrays.py`; `test_starved_arrays_meet_their_targets` in `tests/slow/test_sick_rows.py`
- **Found by:** the history does not say
- **Known issue:** After every array restarts, or every daemon does on slow arrays, acquires can take up to 15 s for a while, as all hosts compare the disks. Let requests wait that long.

## How it showed

200 simulated hosts, with 60 dead IDs whose records are on one disk. Every array restarts. At `1df6dfe`, the p99 of acquires from 10 s later is 0.5 to 1.2 s on seeds 1 to 3, against a target of 0.1 s.
After `starved` at 800 hosts it is 8.9 s, and acquires get 23% of the spare capacity, against a target of 25%.

## Cause

As traced at `f5355df`: every host that passes its own audit polls each such ID, judges it and mends the board, though peers listen to only the first eight. All hosts also audit at once.

## Attempts

Letting only the first 16 hosts do so, with other changes, gave a p99 of 6 ms in a trial at `f5355df`. It is not in the product.

## Cost

None so far.
