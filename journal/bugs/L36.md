# L36. The simulator takes one lease's holder for another's

- **Status:** open
- **Rank:** 5
- **Test:** `test_the_simulator_tells_apart_two_leases_with_one_generation` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** The simulator can report a refusal for a generation that had been released, if two leases that are asked for together have had the same generation. Read the trace before you believe it.

## How it showed

Seed 15028525, the only failure among 30,000 from 15000000. A host released a lease, asked for it together with an election, and was refused both.

## Cause

By the trace: both refusals name the election's leader, which still held it. The released lease had had the same generation, on another host. The check looks up only the lease's name and the generation.

## Fix

None has been tried.

## Cost

None.
