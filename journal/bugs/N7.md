# N7. In the soak, some leases are not held again by the next calm

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_soak_recovers_by_each_calm` in `tests/slow/test_full_soaks.py`
- **Found by:** the history does not say
- **Known issue:** After many overlapping faults, a host that was reset needlessly holds no leases until it is started again. Have hosts boot by themselves after a reset.

## How it showed

The three full soaks at `34f2c2d`, which is between `f5355df` and `0541cdf`, had 7, 5 and 9 calms of 13 in which some of the 60,000 leases were not held. One calm left 32 requests unanswered, and with `fast` timers the p99 of the last calms was 568 ms.

## Cause

Not traced in full. That commit made hosts give way to false takeovers, which kept some requests waiting for a minute. A host that is [reset needlessly](N6.md) may also stay down through a calm.

## Attempts

`0541cdf` mends the giving way. Seven rounds with `fast` timers then held every lease, and kept their waits. The soak at `420ca7fa` lacked leases in every calm after the first, with the hosts that N6 had reset.

With that mended, six rounds with 32 hosts passed both checks. So did the count of leases and of unanswered attempts in [the simulated rounds](../span-before-pulses.md) that had no needless reset. One round with 40 hosts before the fix, on a machine with a load of 900, left one attempt in a calm neither granted nor busy; that was not traced.

At `66bfd809`, seed 1 passed both checks. Seed 7 lacked only the leases of the hosts that [Z1](Z1.md) had reset, which the soak does not start again. So that is all that is known to be left.

## Cost

None so far.
