# T122. A repair waits for the word of a host that only the repair could save

- **Status:** open
- **Rank:** 4
- **Test:** `UrgentRepairs.SaveAHostThatHasLostASecondDisk` in `tools/sim/open_bugs/urgent_repairs_test.cc`
- **Found by:** a tester of T83's fix
- **Known issue:** A host that has no majority without the disk under repair is reset while a plain `tenure disk repair` waits to hear from it. If the new LUN is on the same array, add `--vacated`, which does not wait.

## How it showed

A host had lost its path to one array, and another array's LUN came back blank. The plain repair waited, and the host was reset. Before [T83](T83.md)'s fix it took 3 s, and the host stayed up.

## Cause

A host with no majority sends no new pulse, so it cannot say what it reaches. Its silence looks like that of a host on the old array.

## Fix

None. The wait now ends in a refusal after 25 s, which is still too late. Refusing at once would fail every prompt repair. T83 gave two writers, so its fix stays.

Left to try: let a host with no majority say what it reaches on the disk that it has.

## Cost

None.
