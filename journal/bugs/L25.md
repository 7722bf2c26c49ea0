# L25. In a cluster that allows disks with no WWID, a copy of one passes for it

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `MovedDisks.PassNoDrainCheckForTheOldArray` in `tools/sim/open_bugs/moved_disks_test.cc`; `Identities.ACopyOnAnotherArrayPassesNoDrainCheckForTheOldOne`, `Identities.DisksWithNoWwidAreRefusedUntilTheClusterAllowsThem` in `tools/sim/stories/identities_test.cc`; `test_a_host_with_a_real_watchdog_refuses_disks_that_have_no_wwid` in `tests/test_set_up.py`
- **Found by:** tests of the operator's tools
- **Known issue:** With `--allow-no-wwid`, or an array that gives a copy its LUN's WWID, hosts can come to use a copy of a disk on another array, and a dead holder's write on the old array can then land after a takeover. Let no host reach a copy of a lock disk until it is zeroed for `tenure disk repair`. `tenure doctor` warns of each disk that has no WWID.

## How it showed

A backup of an NBD disk from the current revision was restored on a spare array, and each host was given its address. The disk went from `stale` to `ok` with no repair.
A holder died with a write queued on the old array, and it landed after its successor's.

## Cause

The drain check for that disk now goes to the new array. The guard of [L21](L21.md) is part of a repair, and this needs none.

## What is fixed

`format`, `disk repair` and `maintain`, and so the upgrade, write each LUN's WWID into its header. A host with a real watchdog uses a disk only if it sees that same WWID.
It used to accept a disk that has none, a header that names none, and a WWID of another kind. The same rule refuses the snapshots of [G6b](G6b.md) and [H59](H59.md).
A cluster on files, NBD exports or logical volumes must say so with `--allow-no-wwid`. There a reload still refuses a copy at a new address ([L34](L34.md), [L37](L37.md)).

## Why no fix exists for the rest

Take two runs. In the first, the disk's array restarts. In the second, the same address comes to lead to a copy on another array, made at that moment, with the same identity or none.

A host sees a broken connection and then the same bytes in both, and is told the same about the disk. In the first the disk must come back with no operator, or each restart of an array would
leave the cluster a disk short, and its leases stuck. So it comes back in the second, where its drain checks pass on the new array while a write waits on the old one. Nothing that the host can read or write reaches that array.

The test is the second run, and its twin with WWIDs passes.

## Checked

A language model that wrote none of this checked the two runs, and the case of the first report, in which the copy has a new address. A host keeps nothing across a boot, and hosts may reach one disk by different addresses.
So that run reads like a new host's first join, which must succeed. The argument holds. The stories of `identities_test.cc` cover the part that is fixed.

A reader who wrote none of this checked it against the brief alone. It stands. The brief's disks serve only sectors, and must count again after a crash. Hosts now keep notes across a boot, but those are the same in both runs.

## Cost

A cluster on disks with no WWID needs an option at its format or upgrade. So does one whose hosts see a LUN under different kinds of name, as over SCSI and NVMe.
