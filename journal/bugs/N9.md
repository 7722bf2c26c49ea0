# N9. Status calls a host gone that has joined again

- **Status:** open
- **Rank:** 3
- **Test:** `test_the_seed_passes[20179]` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** While a disk is lost, status can list a host as gone for some seconds after it has joined again with its old name and ID. Ask that host.

## How it showed

Seed 20179, one of three that fail from 20000 to 27999. With disk 0 blank, a status said that host 1 was gone, 10 s after it had joined again with the same name and ID.

## Cause

Not traced. The status seems to go by the record of the earlier epoch.

## Fix

None was tried.

## Cost

None.
