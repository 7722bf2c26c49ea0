# S400. After a power loss, an array that holds writes keeps grants and the list of lost guests waiting for a fence time

- **Status:** fixed
- **Rank:** 4
- **Test:** `FirstSweeps.NorWhileAnArrayRefusesWrites` in `tools/sim/stories/first_sweeps_test.cc`
- **Found by:** that story, once [R524](R524.md)'s fix had redrawn it. It failed on four of eight other seeds before that.

## How it showed

A list, or a request for a free lease, ended as `unavailable`, unless it came within 1.5 s of the join.

## Cause

Until a new fleet's first sweep, a host must read the wills on every disk that it is connected to. The array answered reads, but they got no turn behind the writes that it held, and the sweep could not end.

## Fix

A read of wills that has missed a disk which answers quickly is sent there again out of turn, and waits up to 1.5 s for it.

## Cost

None.
