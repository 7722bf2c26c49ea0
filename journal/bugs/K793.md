# K793. `tenure node` is often refused at the first boot after disks were added

- **Status:** fixed
- **Rank:** 3
- **Test:** `NodeLeases.AreOnlyForRootOnTheirOwnHostWithAWatchdogAndEveryDisk` in `tools/sim/stories/certain_fences_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

A host was off while three disks became five. In about a third of its boots, `tenure node` exited with 2: "a node lease has every disk as an image disk".

## Cause

The command listed every disk from a status that the daemon gave before it had read one, and the daemon compared that with its later list.

## Fix

The daemon gives a node lease every disk, whatever the request or the map names. The command's list and the refusal are gone. The story expected that refusal, and now expects every disk.
