# Y4. A failover took 66 s with one array slow and another down

- **Status:** fixed
- **Rank:** 4
- **Test:** `ManyWitnesses.DelayNoFailoverIfAnArrayIsLostAfterTheDeath` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** the `slow-then-away` row in the simulator

## How it showed

These are single runs under `fifo`, before and after incarnations, pages and [the changes for many deaths](../storms.md#many-deaths-at-once).

| Row | Before | After |
| --- | --: | --: |
| `slow-then-away` | 48.0 s | 65.6 s |
| `slow-writes` | 48.9 s | 51.8 s |
| `flapping` | 44.0 s | 46.2 s |
| `slow-restarts` | 48.0 s | 49.8 s |
| `narrow` | 37.9 s | 39.6 s |
| `two-slow` | 45.7 s | 47.3 s |
| `one-away` | 43.0 s | 39.5 s |

## Cause

A witness's word has 256 bytes, which the IDs share. A judge took a peer's word on a running host for one on the dead host that had the same byte.
So with over 256 IDs, no verdict came until a fence time and a pulse after an array had gone.

The other rows gained reads of the dead host's will, which came after the ballot. They also vary by several seconds with where a bout of errors falls.

## Fix

The word also says which 64ths of the IDs it speaks of. A takeover reads the will during its ballot. [Storms](../storms.md#sick-arrays-again) has the figures.

## Cost

A pulse has 8 more bytes.
