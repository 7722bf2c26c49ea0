# S602. Lost guests leave the list for a fence time, once hosts that read only old records join

- **Status:** fixed
- **Rank:** 3
- **Test:** `ForkedList.KeepsEveryGuestAsTheHostsMeet` in `tools/sim/stories/forked_lists_test.cc`
- **Found by:** a tester of votes on disks, who wrote none of the code

## How it showed

Hosts joined blind while A was down, ran guests, and voted A out. The power failed, B went back to before them, and A returned. One host booted on B and C, and listed six lost guests.
Two booted on A and B. Once all reached every disk, the first listed only three, until a fence time had passed. No lease was granted twice.

## Cause

A verdict counts for a blind host only if it names that host. The two saw each ID's earlier record under a verdict that named another, outwaited its holder, and posted a verdict that named it.
That took the name from the blind host, which might then be running, so its guests were left out.

## Fix

No such verdict is posted for a record of an earlier epoch while the board tells of a later record.

## Cost

A daemon that reads only those old records waits a fence time for their holder again.
