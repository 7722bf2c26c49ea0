# U20. A host's death near an outage of most arrays stops every grant for a fence time

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_death_near_a_restart_of_every_array_delays_no_other_lease` in `tests/test_crossed_faults.py`
- **Found by:** the sweep of crossed faults
- **Known issue:** If most of the arrays break their connections for over 5 s, and a host dies within a fence time before they return, no lease is granted until a fence time after that. If an array is lost meanwhile, no lease that has it among its image disks is granted until it returns. Release 0.3.0 granted at once. Ask with a wait of over a fence time.

**This is a regression,** and the price of [K6](K6.md)'s fix.

## How it showed

In 3 of the sweep's first 800 runs, a host dies around a restart of every array.

| Run | What is worse |
| --- | --- |
| 677 | A new lease is granted 26 s after the arrays return (`fast`), where 6 s are allowed. |
| 674 | So is a free one, after 38 s. A host that is cut from one array 7 s after the restart never grants a lease whose image is there. |
| 407 | One array holds writes for good from 9 s after the restart. No host that ran then grants a lease whose image is there. |

All three pass without the switch `hosts-check-in`.

## Cause

A restart that takes two renewals and 3 s could be a restore, so every host must check in. A dead one never does. It could be a holder that is cut off, with any lease that the
copies lack. So it is outlasted, and each grant then waits for a drain check on its image disks. With renewals 10 s apart that took an outage of 23 s. It now takes 5 s.

## Options

| Change | Cost |
| --- | --- |
| Believe disks that are back within 23 s | It mends 674 and 677 only, and a restore that quick could give two holders: [Q1](Q1.md) grows. |
| Take a peer's word that an array has drained since the check-ins | It mends the refusal in 674. It is a new rule, which needs a model. |
