# T981. On slow disks, a host's first named image makes its daemon spin

- **Status:** fixed
- **Rank:** 3
- **Test:** `ImageNames.AreStatedBetweenRarePulses` in `tools/sim/stories/image_names_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

After 205 s of arrays that took 300 ms, 9 of 12 daemons spun for up to 4 s when their first named image was asked for. One then refused it with "no majority of disks". No release had this.

## Cause

Two fixes met. [R342](R342.md)'s waits in short steps between rare pulses. With [R143](R143.md)'s, each step ends at once while a name has yet to be stated.

## Fix

Such a name ends the steps too, and the pulse goes.

## Cost

None.
