# F201. One silent rollback gives a host ID to two hosts

- **Status:** open
- **Rank:** 2
- **Test:** `JoinerRollbacks.GiveNoIdToTwoHosts` in `tools/sim/open_bugs/joiner_rollbacks_test.cc`
- **Found by:** writing the proof
- **Known issue:** Two hosts that join in the same second can get one host ID, if the only disk that they share goes back just then with no connection broken. Mend lost paths promptly, so that any two hosts share two disks.

## How it showed

In the simulator, H wins an ID on A and B, and joins. A goes back a few milliseconds, to before that claim. R claims the same ID on A and C 0.1 s later, and joins too.

## Cause

A claim of a lease on a bare majority [ripens](R524.md), and a claim of an ID does not.

## Left to try

A joiner that won on a bare majority could write its door and record again, and read them back after the time to ripen, before it counts as joined.
