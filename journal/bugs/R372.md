# R372. An idle daemon takes over 16 MiB

- **Status:** open
- **Rank:** 5
- **Test:** `idle_size` in `tools/qemu/endurance.py`
- **Found by:** the QEMU suite
- **Known issue:** An idle daemon takes about 18.5 MiB, where its test allows 16. All of it is locked in memory.

## How it showed

`pressure` found 17.9 MiB, and so never applied its load. That check is now a story of its own, with the same limit. The manual's target has been 32 MiB since `b73a18fb`.

## Cause

The daemon locks all of its code, so that a stalled local disk cannot stop it. The program has grown to 7 MiB, and its libraries have as much.

## Attempts

None. Leaving code on the disk would cost needless resets, as in [R371](R371.md). Having the linker drop unused and identical functions is left to try.

## Cost

None so far.
