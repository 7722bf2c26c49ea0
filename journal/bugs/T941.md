# T941. The replacement of a working array resets a host whose path to another is too slow

- **Status:** fixed
- **Rank:** 4
- **Test:** `NeededDisks.NorUnderOneWhosePathToAnotherIsTooSlow` in `tools/sim/stories/needed_disks_test.cc`
- **Found by:** a tester of these fixes, who wrote none of the code

## How it showed

A host's path to disk 1 took over half its expiry. `can-stop 2` refused, but `disk repair 2 --vacated` succeeded, and the host was reset.

## Cause

[T902](T902.md)'s check left out the disks that a host lacks, but not the slow ones.

## Fix

It leaves out both, as `can-stop` does.

## Cost

A working array cannot be replaced while another is too slow for the timers.
