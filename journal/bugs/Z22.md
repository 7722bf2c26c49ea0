# Z22. An ordinary request for a lost guest's lease can end its definition, though it was not granted

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `DeadAsker.ThatWasRefusedLeavesALostGuestItsDefinition` in `tools/sim/open_bugs/dead_askers_test.cc`
- **Found by:** the fix of [Z21](Z21.md)
- **Known issue:** A plain `acquire` or `tenure run` of a lost guest's lease ends its definition. It may do so even if it fails, should its host die or lose its disks for good just then. Start that guest by hand. Rescues, `tenure run --definition` and libvirt are not affected.

**This is the price of Z21's fix.** It showed in 3 of 5,800 seeds with guests. The part that concerns starts by hand is fixed: see [R420](R420.md).

## How it showed

By reading, and then in its story.

## Cause

An ordinary holder may change the image at once, and need tell nobody. So the end of the old definition must be on a majority of disks before the grant returns.

## Why nothing can be done

Take the last write before the grant, whatever it is. In one run its replies arrive, the holder changes the image, and the host reaches no lock disk again. In another the replies are lost, the request fails, and the host reaches no disk again.
Hosts talk only through the disks, which are the same in both. The old definition could corrupt the image in the first, so it must end in the second too.

| Option | It costs |
| --- | --- |
| Keep the definition | Z21: a guest can be started from one that is out of date. |
| Keep it if a majority lacks the trial | It helps only if the requests are lost. In the story they land, and the replies are lost. |
| Never refuse once that write is sent | The host expires all the same, and the guest stays down. |
| **End it** | The asker gets the effect that it asked for, with no grant. |

The seeds excuse a missing definition only if such an asker's host died before it had taken its trial back. A start that is a rescue has no excuse.

## Checked

A second reader, who wrote none of this, checked it against the brief. It stands. Holding starts when the acquire returns, and no write can tell the disks whether its own reply arrived.
Keeping the definition was the product's behaviour, and failed as [Z21](Z21.md). Refusing ordinary requests for a lost guest's lease would end the bug, but the brief wants a dead host's leases to move to those who race for them.
