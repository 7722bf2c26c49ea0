# W22. On idle arrays that are slow and uneven, a takeover stops starts and reports, even if nobody has died

- **Status:** open
- **Rank:** 4
- **Test:** `JitteryArrays.ServeStartsAndStatusDuringATakeover`, `JitteryArrays.HoldNothingUpForAHostThatHasComeBack` in `tools/sim/open_bugs/idle_arrays_test.cc`
- **Found by:** tests of the core
- **Known issue:** If the arrays' delays are often over 150 ms and vary more than twofold, a host that is silent for half a fence time holds up every host's acquires for 10 to 20 s, and `status` and `leader` fail meanwhile. Try again.

## How it showed

On arrays of 100 to 300 ms, a new name waited 21.8 s after a death, and 11.3 s after a daemon had been away for 27 s and had come back.

## Cause

Such an array cannot be told from a crowded one ([G2](G2.md)), so work gives way. A status gives way too, and a rest of 3.5 s outlasts its 3 s of patience.
The board keeps only the latest end of any takeover, and not whose it is, so nobody can withdraw one.

## Attempts

The fix of [T88](T88.md) covers arrays of under 150 ms. A status that did not give way would let monitors crowd a takeover out. Withdrawing one needs a new field on the board.

## Cost

None so far.
