# R911. On overloaded arrays, a dead host's last guest sometimes restarts late

- **Status:** open
- **Rank:** 4
- **Test:** `test_guests_restart_in_time_on_overloaded_arrays_whatever_the_draw` in `tests/test_past_seeds.py`
- **Found by:** running a story with other seeds
- **Known issue:** On overloaded arrays, the last of a dead host's guests can take 52 s to run again, where the aim is 50 s.

## How it showed

At `60a3d091`, `MassRestarts.OneHostDiesOnOverloadedArrays` passes with its own seed, but fails with 2 of 40: `TENURE_SEED_SHIFT` 25 takes 52.0 s, and 28 takes 51.2 s.

## Cause

Traced only in part. With 25, the first guest began to start 5 s after the verdict. The last rescue ran 13 s after it, and its requests, one after another, each waited up to 0.3 s at the arrays, though the takeover was still announced.
With 28, the announcement lapsed for 0.3 s before the last three guests began. Why those rescues come so late is not known.

## Fix

Nothing has been tried. [R601](R601.md)'s fix makes it much worse.

## Cost

None
