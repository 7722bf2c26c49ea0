# N11. A handover under random faults is late

- **Status:** open
- **Rank:** 4
- **Test:** `test_the_seed_passes[21276]` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** Rarely, a handover takes over half a second on arrays that are quick again after a fault. Give presenters a wait of several seconds.

## How it showed

Seed 21276, one of three that fail from 20000 to 27999. A handover had not finished after 0.51 s.

## Cause

Not traced. It may be [N3](N3.md) or [H13](H13.md).

## Fix

None was tried.

## Cost

None.
