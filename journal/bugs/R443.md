# R443. After a power loss, a restored disk and a disk that is away can give an old list

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `UnsweptWill.ListsNoStoppedGuestWhileNoHostReachesItsOnlyCopy` in `tools/sim/open_bugs/unswept_wills_test.cc`
- **Found by:** a tester who checked a record of requests, as part of [T861](T861.md)
- **Known issue:** If one disk is restored while the whole fleet is down, and another is away as the first host joins, `tenure lost` can be as old as the backup. Bring every array back before you boot hosts after a restore.

## How it showed

One array had missed a host's last changes, a second was restored, and the first host to join was cut off from the third. It listed a stopped guest, and not the one that had run.

## Cause

Two of three disks have failed at once, and no disk that answers has those changes.

## Fix

None is possible while guests must come back unattended from a majority of the disks.

## Why no fix exists

The disks are A, B and C. In both runs a host H has guest `x` listed on all three at time `t`, and the hosts that boot later cannot reach A.

| | First run | Second run |
| --- | --- | --- |
| At `t` | The power fails, for every host and for C. | It fails for C, and for every host but H. |
| Then | Nothing is written. | H goes on with A and B. It stops `x`, starts `y`, loses power, and never boots again. |
| Then | A stays down. | B is restored to `t` while it is offline, and A stays down. |
| The right list | `x` | `y` |

The other hosts boot at the same time in both, and read the same sectors on B and C. Their own notes end at `t` in both, and every connection is new. So they give the same list, or both wait.

In the first run only one disk has failed, and they must list `x` and start it ([A1, Q8 and G4](../../docs/promises.md)). They therefore do so in the second.

Once a host that reaches A has listed `y`, every member does: see [T1000](T1000.md).

## Checked

A language model that wrote neither the code nor the argument checked it, and found that it stands.

## Cost

None.
