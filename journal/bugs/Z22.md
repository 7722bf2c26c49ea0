# Z22. A host that dies just before it takes a lost guest's lease leaves it with no definition

- **Status:** open
- **Rank:** 3
- **Test:** `DeadAsker.ThatWasRefusedLeavesALostGuestItsDefinition` in `tools/sim/open_bugs/dead_askers_test.cc`
- **Found by:** the fix of [Z21](Z21.md)
- **Known issue:** If a lost guest is started by hand without libvirt, and that host dies or loses its disks for good during the last write before the grant, the lease stays in `tenure lost` with no definition. `tenure-ha` does not restart it, so start it again by hand. Rescues and starts by libvirt are not affected.

**This is the price of Z21's fix.** It showed in 3 of 5,800 seeds with guests.

## How it showed

By reading, and then in its story.

## Cause

The disks look the same whether the host died just before the grant or just after it. Only in the first case is the old definition still right.

## Options

| Option | It costs |
| --- | --- |
| Keep the definition | Z21: a guest can be started from one that is out of date. |
| **End it** | A guest that stays down until its starter, who had no grant, tries again. |
| List it as changing | The same, but `tenure-ha` would name the guest. A definition would then outlast its grant. |

A start by libvirt is now a rescue ([K354](K354.md)), since its hook ends the old definition before the start returns. For other clients that would change what a grant means: see [who says that a guest runs](../settling-rescues.md).
`tenure run --definition` could do the same, as it defines the lease before its command starts. That is left to try.
