# L28. A handover can take over half a second on healthy disks

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_handover_is_prompt_just_after_faults` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** A few seconds after faults have ended, a handover that another host's request races can, very rarely, take over half a second. Let a presenter wait.

## How it showed

Seed 12046150, the only failure among 100,000 from 12000000. Three seconds after the last fault, one host offered a lease, a second asked for it with no wait, and a third presented it.
None of them had an answer 0.52 s later. No promise of safety broke.

## Cause

Not traced.

## Fix

None has been tried.

## Cost

None.
