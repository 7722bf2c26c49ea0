# T1000. A host that lacks a disk gives an old list, though a member has the true one

- **Status:** open
- **Rank:** 2
- **Test:** `UnsweptWill.IsAwaitedOnceAMemberHasItsOnlyCopy` in `tools/sim/open_bugs/unswept_wills_test.cc`
- **Found by:** a tester who checked a record of requests, and wrote none of the code
- **Known issue:** If one disk is restored while the whole fleet is down, a host that joins first and lacks another can list and rescue guests as of the backup, even after a host with every disk has joined. Mend every path before you boot hosts after a restore.

## How it showed

As in [R443](R443.md), only the disk that the first host lacked had a dead host's last changes. A second host joined with every disk, and listed the guest that had run. For up to 5 s more, the first listed the stopped one.

## Cause

A host goes by the pulses that it last read to tell whether a peer has that disk, and stops asking once any member is a fence time old. By reading, it also keeps the heads of wills that it has read, so an estate that looked empty can stay so after the sweep.

## Attempts

One was built, and is not in. Each host noted the disks that no member had during a read of the wills. Before a list or a rescue it then read the table and the pulses. If a member had such a disk, it waited up to a fence time for the sweep, and read every head again.

It was never run against the other stories, the seeds or the tester's script. It would delay rescues as an array returns. It also left large fleets out, which cannot afford those reads for each rescue.

## Cost

None.
