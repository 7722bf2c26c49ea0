# R222. With a cache, hundreds of hosts that reboot are slow to find the few that did not

- **Status:** open
- **Rank:** 4
- **Test:** `LoneSurvivors.AreSoonHeardByALargeFleetWithACache` in `tools/sim/open_bugs/first_hosts_test.cc`
- **Found by:** the fix of [T805](T805.md)
- **Known issue:** In a cluster formatted for over 960 hosts, if over 256 run and nearly all reboot at once, they can take as long to join as after a power loss. Fewer can take 8 s, where 5 are promised.

## How it showed

In the story, 269 of 270 hosts reboot, and some have not joined after 8 s.

## Cause

Each newcomer listens to 16 IDs at a time, and the dead look no older than the living.

## Fix

None was tried. A second read of every pulse would cost each of 2,000 hosts over 1 MiB.

## Cost

None.
