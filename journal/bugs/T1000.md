# T1000. A host that lacks a disk gives an old list, though a member has the true one

- **Status:** fixed
- **Rank:** 2
- **Test:** `FirstSweeps.ReachEveryMemberBeforeTheFinderOfANewerWillListsIt`, `FirstSweeps.ReachEveryMemberBeforeTheFinderOfANewerReceiptLeavesAGuestOut` in `tools/sim/stories/first_sweeps_test.cc`
- **Found by:** a tester who checked a record of requests, and wrote none of the code

## How it showed

As in [R443](R443.md), only the disk that the first host lacked had a dead host's last changes. A second host joined with every disk, and listed the guest that had run. For up to 5 s more, the first listed the stopped one.

## Cause

A host went by the pulses that it last read to tell whether a peer has that disk, and stopped asking once any member was a fence time old. It also kept the heads of wills that it had read, so an estate that looked empty could stay so after the sweep.

## Fix

The host that finds a dead host's head on no majority gives no list, and begins no rescue, until its sweep has copied that head or has ended. It does the same for a receipt or a trial that is only on disks which some member lacks.

A host that has read a head without some disk reads the sweep's note before each list and grant. It reads the head again if that disk has been swept since, is being swept, or answers. The note is written before the first copy, so no member has to acknowledge anything.

A sweep needs only the disks that answer, so restarts with an array down go on. Until the finder's first list, an old list is R443. A member of release 0.4.1 keeps its heads.

An earlier attempt had every host read the table and the pulses before each list or rescue, and wait for any member that had such a disk. Large fleets could not afford that.

## Cost

The finder's first list waits for the sweep, which begins 3 s after it joins. A host that lacks a disk reads one more sector for each batch of grants or lists, once some host has died.
