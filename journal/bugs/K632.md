# K632. After a power loss with an array down, a format for 2,000 grants later than one for 960

- **Status:** open
- **Rank:** 4
- **Test:** `LargeFormat.GrantsAsSoonAfterAPowerLossWithAnArrayDown` in `tools/sim/open_bugs/large_power_losses_test.cc`
- **Found by:** a stress test of 0.4.1, by somebody who wrote none of the code
- **Known issue:** In a cluster that is formatted for over 960 hosts, if every host loses power while an array is down, the first lease can be granted up to 10 s later than in a smaller one. Ask with a wait of two minutes.

## How it showed

On 20 real hosts the first grant took 48 to 51 s, against 41.3 s. In the simulator it takes 44.8 to 51.2 s, against 41.1 to 44.6 s.

## Cause

A host that lacks an array claims no ID until each host that reached that array has a verdict. A verdict is due a fence time after somebody first read that host's pulse.
Hosts of a large format boot as a crowd, and put off the audit that reads every pulse. While a disk is missing they wait for it for half a fence time, unless a knock shows one of them to be alone.
In a trace, the dead hosts of the first group had their verdicts 38 s after the power was back, and the rest after 45 s.

## Fix

None was built. Each host could read all the pulses as soon as it misses a disk, which would gain about 4 s. But 2,000 hosts would then read 5 GiB from each array as they boot, which the crowd exists to avoid.
It needs a way to pick a few hosts that have no ID, and that is quicker than a knock.

Where a cold start waits for [a longer fence time than the hosts use](T800.md), that wait covers this one: 62.8 s against 63.6 s, on one seed.

## Cost

None.
