# R401. A lease with no definition is not listed if its host dies just after the grant

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `UntoldGrant.IsListedThoughTheDisksAreSlow` in `tools/sim/open_bugs/untold_changes_test.cc`
- **Found by:** a tester who checked a record of clients' requests, and wrote none of the code, as part of [K356](K356.md)
- **Known issue:** A lease with no definition is missing from `tenure lost` if its host dies within 20 ms and three writes of the grant. Give a definition to whatever must come back: `define` returns only once it is listed.

## How it showed

On disks of 300 ms and 700 ms, a lease was missed 0.3 s and 1.2 s after its grant. The manual said 20 ms.

## Cause

No acquire waits for the will, which takes three writes in turn.

## Fix

One was built, and taken out again: a winner listed the lease in its will, and only then granted it. The story passed, and so did eight rows of the simulated benchmark, with no reset.

It swaps this wrong answer for another. A host that dies just before the grant then lists a lease that it never held, even one whose last holder released it: seed 147 of 300 failed so.
The disks look the same on either side of a grant, so one of the two windows must stay. Today's is the one that the manual states.

It also failed 2 of about 470 stories. In one, a lease did not move after a release whose answer was lost, since every release must then wait for the will. A lone acquire took 3.17 ms, up from 1.35 ms.

A second was built and run too: grant first, list at once, and hold back only the daemon's answer, as for [K356](K356.md). Each grant then writes two versions of the will, and each release a third, which busy arrays cannot carry.
`FairArrays.LetNoOverloadDelayAFailover`, `Crowds.ClearSoonAfterAnOverload` and at least five other stories failed. With one array away, the slowest acquires after an overload took 2.3 s, where 0.1 s is allowed.
A failover that comes late breaks the brief, and this window does not. Nothing is left to try.

## Why no fix exists

Take the last write that the host makes before its client hears of the grant. In the first run the host dies just before the client hears, and in the second just after.

The disks are the same in both, and they are all that a survivor has. The first lease was never held, and the second was.

## Checked

A language model that wrote neither the code nor the first argument checked it. It holds for any order of writes, so one of the two wrong answers must stay.
It does not force the window's length, which the two fixes above shortened at the price of late failovers. A lease with a definition has no such window.

## Cost

None yet.
