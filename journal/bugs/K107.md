# K107. In the soak a repair is late to catch up, and busy daemons grow

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_soak_recovers_by_each_calm`, `test_a_soak_keeps_its_memory_flat` in `tests/slow/test_full_soaks.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** Under many faults, a repaired disk can take over 90 s to vote again, and a busy daemon can grow by 10 MiB in an hour. A reload gives the memory back.

## How it showed

In [the soak's results](../results/soak.md), a repaired disk took 96.5 s to catch up, and busy daemons grew from 6 to 16 MiB. [N8](N8.md) admits only 1 MiB an hour.

## Cause

[R931](R931.md) traces one cause of both: every host read the whole front of the disks, and kept those buffers while it waited.

## Fix

No soak has run since that was fixed. It needs one on an idle machine.

## Cost

None so far.
