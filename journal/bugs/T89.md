# T89. On slow arrays, `status`, `who` and `leader` give no answer

- **Status:** open
- **Rank:** 4
- **Test:** `SlowestReports.AreGivenOfALargeTable` in `tools/sim/open_bugs/slowest_reports_test.cc`; `SlowReports.AreGivenOfALargeTable` in `tools/sim/stories/slow_reports_test.cc`; `Status.IsGivenOnTheSlowestDisksThatAHostOutlasts` in `tools/sim/stories/status_test.cc`
- **Found by:** tests of the core
- **Known issue:** In a cluster that is formatted for 800 hosts, `status`, `who` and `leader` fail as unavailable while the arrays take over a second for a request, or half a second if several hosts ask at once. Leases still work. Format for no more hosts than you need.

## How it showed

With the table of 800 hosts on idle arrays of 0.3 s, every report failed, and blamed a damaged record. With 4 hosts that began at 1 s.

## Cause

A report had a fixed 3 s. It writes its host's record, and reads the table, the pulses and the areas, through a window that is small on a slow disk.

## Fix

In part. While a majority answers and one of them is slow, a report has 14 s, which the command's own patience allows, and its failure names the slowness. A small
cluster now reports at 1.9 s a request. On real processes with the large table, `leader` took 4 to 6 s at 0.3 s, and 9 to 16 s at 0.5 s. At 1 s, a trial with 25 s was not enough.

Reading only the live hosts' pulses was built. In the simulator it halved the time at 0.3 to 0.7 s, but at 1 s the table alone takes over 14 s, so it was not kept. Any record may have the lease, so none can be left out.

Since [T501](T501.md) a report has the urgent window, and in the simulator the large table is read at 1 s. At 2 s it takes over 14 s even so. A wider window would hold up a pulse for too long on an array that serves hosts by turns.

Left to try: a report that goes on while the disks answer, with clients that wait for it. That gives up the manual's 14 s, and at 2 s a request also C7's 30 s.

## Cost

On slow disks, a report that fails takes 14 s, and not 3.
