# O2. A pulse waits behind its host's own work

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_pulse_does_not_wait_behind_its_hosts_own_work` in `tests/slow/test_crowded_arrays.py`
- **Found by:** the history does not say

## How it showed

On `starved-quick` with a two-lane array, `f5355df` reset 147 of 800 simulated hosts, and 3 to 6 of 240. Pulses waited 20 s.

## Cause

A host's windows followed one estimate of the delay. One quick answer zeroed it, and it ignored requests in flight.

## Fix

`0541cdf` believes a longer delay at once and a shorter one only by degrees: see [the queue's journal](../io-queue.md).
Seeds 1 to 3 at 240 hosts now reset nobody, nor does seed 1 at 800. The case at 240 was seen to fail at `f5355df`. What is left under a fair queue is [O3](O3.md).

## Cost

Acquires get 23 to 26% of the spare capacity of `starved` arrays, where they had 43% or more.
