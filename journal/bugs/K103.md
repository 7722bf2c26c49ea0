# K103. `disk repair` waits out a probation while its peers are reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `ForcedWaits.HoldUpNoRepairByANewcomer` in `tools/sim/stories/forced_waits_test.cc`
- **Found by:** CI, and then a tester of the ballots

## How it showed

`test_a_rival_that_sees_only_b_and_c_is_refused[repaired]` failed 22 of 64 runs under load. B died just after the only host with all three disks had joined. Its repair took 20 s, and both peers were reset at 12 s.

## Cause

A repair takes a lease, and a newcomer casts no ballot until a peer has renewed twice. The peers could not renew without B. K102 is the race in the fixtures.

## Fix

A newcomer may bid for the lease of repairs during its probation. That lease guards no image. A host that has seen a sign of a restore still trusts no disk, and so repairs none.

## Cost

If most disks are restored in the middle of a repair whose host is cut off, a host that starts just then can begin a second one.
