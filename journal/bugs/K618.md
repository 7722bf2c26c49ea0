# K618. Beside one slow array, healthy hosts were refused free leases

- **Status:** fixed
- **Rank:** 3
- **Test:** `NeededFarDisk.CostsNoHostAFreeLease`, `NeededFarDisk.ServesAHostWhoseThirdDiskHasJustFallenSilent`, `NeededFarDisk.IsWaitedForOnlyAFewTimesByABatch` in `tools/sim/stories/large_formats_test.cc`
- **Found by:** a stress test of 0.4.1, by somebody who wrote none of the code

## How it showed

One array took 300 ms, and a host died or lost a path. Of 6,554 requests on 20 real hosts, 580 were told that reads "fail or hang on too many disks", though two arrays answered in 0.5 ms.

## Cause

A host that is silent, or lacks a disk, ends [the leave to pass over](../laggards.md) a far disk. Each step of a ballot then waits for that disk, and a search of the cache has several. `CanVote` took a read for stuck after 2 s and 200 round trips of the quick majority.

## Fix

It counts round trips of the slowest disk that the ballot waits for. If too few keep up, that is the slowest that answers: a disk that had just fallen silent still counted as quick, and a host that needed one of 2 s withdrew its claim every 12 s. None of 6,604 requests was refused. The waits for the far disk stay, as they defend against a disk that lies.

## Cost

Beside a far disk, a host whose reads really hang keeps its claims for longer: up to 200 of that disk's round trips, as it did if most disks were slow. Its requests still end on time.
