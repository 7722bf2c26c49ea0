# W26. On starved hosts or slow disks, an ended holder's lease takes over 5 s to move

- **Status:** open
- **Rank:** 5
- **Test:** `LongChecks.AnEndedHoldersLeaseMovesWithinFiveSecondsOnSlowDisks` in `tools/sim/open_bugs/long_checks_test.cc`; `aio_with_a_reader`, `direct_write_to_nfs_4_0` in `tools/san/outliving_writes.py`
- **Found by:** the SAN suite
- **Known issue:** While a write to the lock disks takes a second, a killed holder's lease can take 30 s to move, and not 3. Nothing is lost.

## How it showed

With half a core for each guest, `aio_with_a_reader` moved its lease 7.6 and 20.7 s after the last write, and its limit is 5 s. With cores to spare, it took 3.2 s.
`direct_write_to_nfs_4_0` took 9.4 s beside other stories and 5.4 s alone, and so fails on a busy machine. Later runs took 6.6, 8.4 and 9.2 s. In the second, 6.9 s passed from the holder's end to the rival's grant, while the lease waited for its drain. The disks' latency in those runs was not recorded.
[The latest](../results/guests-0.5.md), beside two other stories on 6 cores, took 31.4 s, of which 23 s were the drain. Renewals then waited up to 1.7 s for the disks.

## Cause

In the later run the logs show 13.0 s from the holder's end to the end of the drain check, and 3.3 s more to the rival's grant. Plain renewals on both hosts waited 1 to 2 s for the disks at that time.
In the earlier one, the check and the grant took 5.3 s together.

## Why the limit cannot hold on every disk

Only writes that are answered one after another show that a queue has drained, and the release and the rival's ballot must follow them. So the time is a multiple of the disks' latency, and no fixed limit holds for all disks.
[The manual](../../docs/dev/safety.md#the-drain-check) gives about 12 times the latency for the check, and a ballot takes several more. With 1 s on every disk those alone take over 5 s.

That argument rules out the limit, and not a shorter time. In the simulator, with 1 s on every disk, the lease moves after 30 s. That figure is measured, and has not been shown to be the least possible.

## Cost

None, as nothing was changed.
