# F902. `tenure disk replace` with a clone of the old disk succeeds, and changes nothing

- **Status:** fixed
- **Rank:** 3
- **Test:** `Replacing.ACloneOfTheOldDiskIsRefused` in `tools/sim/stories/replacing_test.cc`
- **Found by:** the outside check, on real processes

## How it showed

With no fault, the command exited with 0 and said that every host used the new address, and that the old disk could be unmapped. Every host still used the old one. A second address of the same LUN did the same.

## Cause

A replacement can be run again, so it skips the format if the new disk has the right header already. A clone has that header too.

## Fix

The header counts only at the address that the address book has for that place, or that this host uses for it, and not on a LUN with another WWID. Any other such disk is refused as not empty.
