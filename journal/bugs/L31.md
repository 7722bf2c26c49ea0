# L31. A disk that is wiped while a replaced one waits to vote resets hosts

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_wipe_soon_after_a_replacement_resets_nobody` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** A replaced disk can go on waiting for a host to have its new address, and a second disk that fails meanwhile resets hosts. Wait until `tenure status` shows the first as `ok`.

## How it showed

Seed 13035469. The simulator counted a replaced disk as sound, and wiped another 8 s later. The daemons still said that the first could not vote until one host had its new address, and that host said so too.

## Cause

Not traced. Either the disk is admitted late, as in [N6](N6.md), or the simulator counts it too soon.

## Fix

None has been tried.

## Cost

None.
