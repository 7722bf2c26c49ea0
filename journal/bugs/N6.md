# N6. The soak resets a few hosts needlessly

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_soak_resets_no_host_needlessly` in `tests/slow/test_full_soaks.py`
- **Known issue:** A host can be reset if it loses a second array while a replaced or restored one catches up, or if its daemon is away for nearly 25 s while one array is stalled and another slow. So can one that meets an outage of nearly 30 s just after a slow spell. Restart daemons promptly, and mend one array at a time.

## How it showed

The three full soaks at `34f2c2d`, which is between `f5355df` and `0541cdf`, had 3, 7 and 6 resets that [the timers do not call for](../../docs/dev/soak.md#which-resets-are-called-for), among 800 hosts in up to an hour.
In one kind, a host lacks a second disk while a replaced or restored one catches up. In the other, a daemon is away for 24.75 s while one disk is stalled and another is slow.

## Cause

Those were not traced. [The soak at `420ca7fa`](../results/soak.md#the-first-soaks-of-format-3) had 183, on an overloaded machine, and the logs of two were read.

In both, an outage of 29.3 s or so began about 4 s after one array had stopped being slow. The host's last renewal was 5 s old by then: one that needs a slow disk renews every 5 s, but `SpanChoice` lengthens its span only after three minutes of that.
Lengthening it at once should mend those, and would put off each failover on slow disks by 4 s.

## Attempts

`0541cdf` stops hosts from giving way to false takeovers. Seven rounds with `fast` timers then had no such reset. No full soak has been run since.

## Cost

None so far.
