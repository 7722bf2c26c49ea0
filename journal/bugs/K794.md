# K794. With a full will, `tenure node` succeeds, and no fence can

- **Status:** fixed
- **Rank:** 3
- **Test:** `NodeLeases.AreListedThoughTheWillIsFull` in `tools/sim/stories/certain_fences_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

A host died with 3,000 leases, and booted with the same ID. `tenure node` printed its line. A certain fence had the host reset, and then exited with 2.

## Cause

The will had no room, and a lease with no definition then goes unlisted with no error.

## Fix

A node lease may use the room that each will keeps back. If even that is gone, `tenure node` is refused.
