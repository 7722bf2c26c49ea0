# N8. In the soak, the daemons' memory grows

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_soak_keeps_its_memory_flat` in `tests/slow/test_full_soaks.py`
- **Known issue:** Under constant faults and load, a busy daemon's memory grows by up to 1 MiB in an hour, and it is not known whether that stops. Watch its size: `tenure restart` starts it afresh, and keeps the leases.

## How it showed

In the three full soaks at `34f2c2d`, which is between `f5355df` and `0541cdf`, the busy daemons grew by 937, 495 and 1,006 KiB, against a limit of 512. On seed 2 all daemons grew by 279 KiB, against 256.
Seven later rounds with `fast` timers gave 722 KiB.

## Cause

Not traced. [Earlier growth](../soak.md#memory-that-crept) was free space in pages that small blocks pinned, and no leak.

## Attempts

None.

## Cost

None so far.
