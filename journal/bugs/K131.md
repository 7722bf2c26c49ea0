# K131. Some promises were weakened to fit the code

- **Status:** open
- **Rank:** 4
- **Test:** `LoneNewcomer.IsGrantedALongDeadHoldersLeaseAtOnce` in `tools/sim/open_bugs/lone_newcomers_test.cc`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** A join or a first grant while no other host runs takes 59 s, even after a clean stop, as restored disks would look the same. A failover takes up to 21 s longer on a coarse watchdog or iSCSI, so that those hosts ride out a stall. `time_left` cannot foresee an operator's `tenure fence`.

## How it showed

A1, AJ and F8 came to allow 38 s after every host has died. F1 allows 21 s more on a coarse chip or iSCSI. C10 excepts `tenure fence`, and A10 the first 2 s of a silent array.
Since [S1](S1.md)'s fix, A6 promises its 5 s on free IDs only beside a running host, and the tests allow a fence time otherwise.

## Cause

Each gave way to a higher promise: the first three to safety after a restore ([T424](T424.md)), F1 to riding out a stall, and C10 to an operator's order. A10 is [O11](O11.md).

## Fix

A1 and F8 have their old words again, with T424 as their open bug. AJ, F1, C10 and A10 keep their exceptions, and each cites this known issue. Their old words would cost two holders, needless resets, `tenure fence` and two holders again. F1 stays within the brief's minute.

## Cost

None so far.
