# K20. One paused or far array slows every acquire

- **Status:** open
- **Rank:** 4
- **Test:** `SlowMinorities.APausedArrayCostsNoWait`, `SlowMinorities.AFarArrayCostsNoRoundTrip` in `tools/sim/open_bugs/slow_minorities_test.cc`
- **Known issue:** An array that pauses costs each host one wait of 1.5 s, and a far one costs every acquire two of its round trips. Keep the arrays close, and let requests wait 3 s.

## How it showed

After one array paused, each host's first acquire or handover waited 1.5 s. With one array 40 ms away, every acquire took 80 ms, and not 1.3.

## Cause

A ballot writes to and reads from every disk that has lately kept up, as the defence of [P1](P1.md). [O11](O11.md) shows that the first wait cannot go while that defence works this way.
