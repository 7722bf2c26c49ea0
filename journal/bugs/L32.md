# L32. A repair takes the last word of a host that has hung or died

- **Status:** fixed
- **Rank:** 2
- **Test:** `UrgentRepairs.TakeNoWordFromBeforeTheyBegan`, `UrgentRepairs.TakeNoWordThatWasMeantForAnother` in `tools/sim/stories/urgent_repairs_test.cc`
- **Found by:** a reading of L26's fix

## How it showed

In the simulator, a holder's address led to a blank LUN for 2 s or for 40 s, and then to the old array again, just as its daemon hung or its host died.
Another host's plain repair was accepted, though the holder's image was on the old array.

## Cause

The repair believed what a host had said before the repair began, whether at once ([T122](T122.md)) or in a renewal ([T83](T83.md)). [L26](L26.md) had the host take that back, which only a running daemon can do.
Taking it back before using the disk again would not help: the guests' writes do not wait for the daemon.

## Fix

The repair asks. It posts a *summons*, a new number, on the board. A host that has a disk which answers, and which it cannot use, looks for one every second.
It then reads that disk's label again, and rewrites its newest pulse with the number and the answer. The repair takes only that, or two pulses that came after it began.

The prompt word, its taking back, and the comparison of its date with two clocks are deleted. An address that changes after its host has answered is like one that changes after the repair: the host shows the disk as replaced.

The second test fails under the mutation `repair-takes-no-word-from-before-it-began`.

## Cost

The marks and the pulse each have one more field, which 0.2.0 ignores. While a disk is blank or foreign, each host reads one more sector every second.

A plain repair under leases takes up to 1.5 s longer on healthy disks. One that is refused because a host uses the old disk at the same address now always waits for two of that host's renewals.
A host that has died since it saw the blank disk makes a plain repair refuse, as one that died before did already.
