# R222. With a cache, hundreds of hosts that reboot are slow to find the few that did not

- **Status:** fixed
- **Rank:** 4
- **Test:** `LoneSurvivors.AreSoonHeardByALargeFleetWithACache`, `LoneSurvivors.LetAFewHostsWithACacheJoinInFiveSeconds` in `tools/sim/stories/first_hosts_test.cc`
- **Found by:** the fix of [T805](T805.md)

## How it showed

In the story, 269 of 270 hosts reboot, and some have not joined after 8 s.

## Cause

Each newcomer listens to 16 IDs at a time, and the dead look no older than the living.

## Fix

A newcomer that sees one host renew among silent ones names it in the marks, as a pioneer names itself. The others read that sector already.

## Cost

At most one write of the marks for each newcomer that finds such a host before the marks name one.
