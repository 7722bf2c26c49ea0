# N6. The soak resets a few hosts needlessly

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_soak_resets_no_host_needlessly` in `tests/slow/test_full_soaks.py`
- **Known issue:** A host can be reset if it loses a second array while a replaced or restored one catches up, or if its daemon is away for nearly 25 s while one array is stalled and another slow. Restart daemons promptly, and mend one array at a time.

## How it showed

The three full soaks at `34f2c2d`, which is between `f5355df` and `0541cdf`, had 3, 7 and 6 resets that [the timers do not call for](../../docs/dev/soak.md#which-resets-are-called-for), among 800 hosts in up to an hour.
In one kind, a host lacks a second disk while a replaced or restored one catches up. In the other, a daemon is away for 24.75 s while one disk is stalled and another is slow.

## Cause

Not traced.

## Attempts

`0541cdf` stops hosts from giving way to false takeovers. Seven rounds with `fast` timers then had no such reset. No full soak has been run since.

## Cost

None so far.
