# K8. Generations fall when a cluster is formatted anew

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_generations_rise_across_a_new_format`, `test_the_disk_that_is_left_gives_a_floor_that_needs_no_clock` in `tests/test_new_disks.py`
- **Found by:** a review of 0.3.0

## How it showed

After two lock LUNs were lost for good, the only way on was `format`. Generations fell from 42,496,165 to 1,001,272.

## Cause

Every cluster started from 0.

## Fix

A new cluster starts from the date, at four for each microsecond, which no running cluster keeps up with: see [the design](../disk-format-3.md#the-wall-clock).

A maintenance steps a year of the clock ahead, and the date takes 136 days to make that up, less the cluster's age. No floor from the date alone can do without such a span.
So when `format` refuses the disk that is left, it gives a number from that disk's header for `--floor`, which covers this.
[H19](H19.md) has what remains.

## Cost

Generations have 16 digits. They stay under 2<sup>53</sup>, where JSON's readers round, until about 2088.
