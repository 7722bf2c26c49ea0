# K121. A full cluster cannot grow while an array is down, and the seeds were eased for that

- **Status:** open
- **Rank:** 4
- **Test:** `MissingArray.KeepsNoHostFromTheFirstIdBehindAGate` in `tools/sim/open_bugs/missing_arrays_test.cc`; `VotedOut.AHostCanBeTheFirstBehindAGate` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** While an array is down, no host can be the first to use a new block of spare IDs. Bring the array back, or replace its disk, before you add hosts to a full cluster. Or vote the lost array out, with `tenure disk remove`.

## How it showed

Seed 1405 lost a disk for good, and then no host could join behind a new gate. The seeds were changed to demand that join earlier. Seeds 4316 and 6412 had been cut from `ctest` for [X92](X92.md).

## Cause

The first claim behind a gate needs every disk.

## Fix

X92 is fixed, and its two seeds run again. The case of seed 1405 is now a story. No fix of it has been tried.

## Once the disk is voted out

After [the vote](../following-steps.md), the gate opens on the other two, and the join takes under 5 s. Until then the host waits to join. A vote that comes later ends that wait.

## Cost

None so far.
