# I1. A restore is undone, and brings back a verdict that every disk had lost

- **Status:** fixed
- **Rank:** 2
- **Test:** `UndoneRestores.BringBackNoVerdictOnAHostThatComparedEveryDisk`, `UndoneRestores.HideNoHostFromALaterDaemon`, `UndoneRestores.BringBackNoDrainCheck` in `tools/sim/stories/undone_restores_test.cc`
- **Found by:** the Spin model of incarnations

## How it showed

X joins, dies and gets its verdict, and A is copied. All three disks go back to before X. Y compares them all, and wins X's epoch. A is then restored from that copy.
A third host read X's verdict, and took Y's lease while Y ran. X's record or its drain checks did as much harm. Losing X from every disk breaks the Minority assumption.

## Cause

Any verdict on its epoch, and any higher record, counted as the end of a host that had compared every disk.

## Fix

Each verdict has a date by the generation clock, and counts for no later record. Nor do its drain checks, and a record with lower generations is no heir. Y's generations are above all that the disks lost, as it [followed the wall clock](H19.md).
So Y is a stray, and keeps its leases. If it reads the verdict it still expires, and they move after its reset. [Z11](Z11.md) is what remains.

## Cost

A notice has 30 bytes in place of 25, so the board is a fifth larger.
