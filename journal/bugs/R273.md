# R273. A host that keeps being frozen beside a stalled array holds up peers for 20 s

- **Status:** open
- **Rank:** 4
- **Test:** `StutteringHost.KeepsNoHealthyPeerFromAFreeLease` in `tools/sim/open_bugs/stuttering_hosts_test.cc`
- **Found by:** a rerun of the tester's scripts for [T1121](T1121.md)
- **Known issue:** While one array is stalled, a host that is paused for over a second again and again can take 20 s or more to answer a request, whatever its wait. Peers are refused that lease meanwhile. Take the array offline, or ask with a longer wait.

**This is a regression,** and the price of [R271](R271.md)'s fix, without which two hosts could hold a lease.

## How it showed

One array stalled, and a daemon was stopped for 2 s in every 3.2 s. A healthy host waited 12 s in vain for a free lease that the other had asked for first, in 1 of 7 tries. Before T1121's fix that was 18 of 21, and before R271's none.

## Cause

A ballot waits for the last disk twice, and three freezes can start each wait again. Its claim stands meanwhile.

## Fix

None was tried beyond that bound. To add up the time for which the host was awake would shorten both waits.

## Cost

None.
