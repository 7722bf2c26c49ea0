# I1. A restore is undone, and brings back a verdict that every disk had lost

- **Status:** open
- **Rank:** 2
- **Test:** `UndoneRestores.BringBackNoVerdictOnAHostThatComparedEveryDisk` in `tools/sim/open_bugs/undone_restores_test.cc`
- **Found by:** the Spin model of incarnations
- **Known issue:** If most disks are restored, hosts join, and one disk is then restored to a later copy from before that, a running host can lose its ID and its leases. Run `tenure maintain` after restoring a majority, which makes every older copy unusable.

## How it showed

X joins, dies and gets its verdict, and A is copied. All three disks go back to before X. Y compares them all, and wins X's epoch. A is then restored from that copy.
A third host reads X's verdict, and takes Y's ID while Y, which does not reach A, runs. Losing X from every disk breaks the Minority assumption.

## Cause

A verdict counts for a host that compared every disk whether or not it names that host.

## Options

Demand the name for every host. Each verdict that is lost or overtaken would then hold up that host's leases for a second fence time, with no assumption broken: see [the journal](../incarnations.md).
