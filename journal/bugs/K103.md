# K103. `disk repair` waits out a probation while its peers are reset

- **Status:** fixed
- **Rank:** 4
- **Test:** `ForcedWaits.HoldUpNoRepairByANewcomer` in `tools/sim/stories/forced_waits_test.cc`; `OldCopies.LetNoNewcomerBeginASecondRepair` in `tools/sim/stories/first_hosts_test.cc`
- **Found by:** CI, and then a tester of the ballots

## How it showed

`test_a_rival_that_sees_only_b_and_c_is_refused[repaired]` failed 22 of 64 runs under load. B died just after the only host with all three disks had joined. Its repair took 20 s, and both peers were reset at 12 s.

## Cause

A repair takes a lease, and a newcomer casts no ballot until a peer has renewed twice. The peers could not renew without B. K102 is the race in the fixtures.

## Fix

A host joins only once its probation is over ([S1](S1.md)), so one that has joined needs no peer's word to repair a disk.

The first fix let a newcomer bid for the lease of repairs during its probation. After a restore of most disks, it could then begin a second repair. That exemption is gone.

## Cost

A host can repair only from two renewals after its start. A repair that is asked for sooner is held until then: see [R223](R223.md).
