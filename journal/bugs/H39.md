# H39. A host that asks for one ID does not get it back while two of five disks are lost

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_host_gets_its_id_back_while_two_of_five_disks_are_lost` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** If a host's claims of a fixed ID have failed, and two of five disks are then lost, it may not join. Bring a disk back.

## How it showed

Seed 13022127. After bad sectors and a replacement, a host failed twice to claim ID 1. One disk then hung for good and another crashed, and the host had not joined 400 s later. Its peers ran on.

## Cause

Not traced, and whether another ID would have served was not tried.

## Fix

None has been tried.

## Cost

None.
