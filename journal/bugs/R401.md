# R401. A lease with no definition is not listed if its host dies just after the grant

- **Status:** open
- **Rank:** 3
- **Test:** `UntoldGrant.IsListedThoughTheDisksAreSlow` in `tools/sim/open_bugs/untold_changes_test.cc`
- **Found by:** a tester who checked a record of clients' requests, and wrote none of the code, as part of [K356](K356.md)
- **Known issue:** A lease with no definition is missing from `tenure lost` if its host dies within 20 ms and three writes of the grant. Give a definition to whatever must come back: `define` returns only once it is listed.

## How it showed

On disks of 300 ms and 700 ms, a lease was missed 0.3 s and 1.2 s after its grant. The manual said 20 ms.

## Cause

No acquire waits for the will, which takes three writes in turn.

## Fix

Not built. Each answer could wait for the will, as a take-back of a guest does. That makes an acquire five requests in turn in the place of two, and rewrites the index for each brief grant, on every lease and for the sake of those that no service restarts.

## Cost

None yet.
