# I1. A restore is undone, and brings back a verdict that every disk had lost

- **Status:** fixed
- **Rank:** 2
- **Test:** `UndoneRestores.BringBackNoVerdictOnAHostThatComparedEveryDisk`, `UndoneRestores.HideNoHostFromALaterDaemon`, `UndoneRestores.BringBackNoDrainCheck`, `WrongWallClocks.LetNoUndoneRestoreBringBackAVerdict` in `tools/sim/stories/undone_restores_test.cc`
- **Found by:** the Spin model of incarnations

## How it showed

X joins, dies and gets its verdict, and A is copied. All three disks go back to before X. Y compares them all, and wins X's epoch. A is then restored from that copy.
A third host read X's verdict, and took Y's lease while Y ran. X's record or its drain checks did as much harm. Losing X from every disk breaks the Minority assumption.

## Cause

Any verdict on its epoch, and any higher record, counted as the end of a host that had compared every disk.

## Fix

Every verdict names its host, and counts for no other's record. Nor do its drain checks. A verdict that is only implied by a later epoch names nobody. A record with lower generations is no heir, and Y's are above all that the disks lost, as it [followed the wall clock](H19.md).
So Y is a stray, and keeps its leases. If it reads the verdict it still expires, and they move after its reset. [Z11](Z11.md) closed the rest.

The first fix gave each verdict a date. That needed a right wall clock, and [did not fit the released format](T640.md). Verdicts that release 0.4 gave name nobody but blind hosts, and count as they did.

## Cost

If a verdict is lost, or its judge never saw the host's record, a reader of that record waits a fence time for its leases. It then posts that name.
