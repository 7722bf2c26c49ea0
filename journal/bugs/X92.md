# X92. Two seeds reset a host on slow disks needlessly

- **Status:** open
- **Rank:** 4
- **Test:** `test_no_host_is_reset_needlessly` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** A host can be reset while some arrays are slow and another is away, if it has short timers or its daemon has just restarted several times. Mend slow arrays promptly.

**Both seeds are in CI's sample, which passed at `9e70fbb0`.** Put them back in `tools/sim/CMakeLists.txt` with the fix.

## Cause

Neither is fully traced. In seed 4316, with the cache and an expiry of 5.5 s, the host sent 58 requests to a slow disk between two pulses, and the second got no answer in 3.7 s.
In seed 6412 the daemon had restarted three times in 2 s, as in [H60](H60.md).
