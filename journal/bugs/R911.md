# R911. On overloaded arrays, a dead host's last guest sometimes restarts late

- **Status:** open
- **Rank:** 4
- **Test:** `test_guests_restart_in_time_on_overloaded_arrays_whatever_the_draw` in `tests/test_past_seeds.py`
- **Found by:** running a story with other seeds
- **Known issue:** On overloaded arrays, the last of a dead host's guests can take 51 s to run again, where the aim is 50 s.

## How it showed

At `60a3d091`, `MassRestarts.OneHostDiesOnOverloadedArrays` passes with its own seed, but fails with 2 of 40: `TENURE_SEED_SHIFT` 25 takes 52.0 s, and 28 takes 51.2 s.

## Cause

Two were traced.

- The host that is first in a guest's line gives way to the very takeover that it belongs to. Its reads of the bell, the board, the wills' heads and its view can each wait out a rest of 3.5 s. With shift 25 it listed the guests 11 s after the verdict.
- Several hosts can give the verdict together, and each then makes its own drain check. Three of them took two thirds of the arrays' requests, so the drain lasted 9 s.

## Fix

Two were built for the first cause, and taken out again. These are the seconds until the last guest runs.

| Code | Shifts | Median | Late |
| --- | --: | --: | --: |
| As it is | 40 | 46.7 | 2 |
| `tenure-ha` waits only 1 s for a fresh view | 60 | 45.6 | 2 |
| And every watcher hurries its reads once a verdict has rung | 60 | 44.3 | 3 |

The second adds urgent reads on every host, which could cost renewals at 800. The one of its late runs that was traced had the second cause, and the others looked alike.

A third cause was that the fleet stopped giving way while rescues went on. Since [R601](R601.md), rescuers prolong that, and 1 shift of 60 is late, by 0.5 s, where 6 were, by up to 3.6 s.
In that run two hosts gave the verdict 76 ms apart, and both probed for 3 s before one left the check to the other. Left to try: they could settle that sooner.

## Cost

None
