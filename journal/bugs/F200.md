# F200. One silent rollback hides a grant from a host that is joining

- **Status:** open
- **Rank:** 2
- **Test:** `JoinerRollbacks.HideNoGrantFromAHostThatIsJoining` in `tools/sim/open_bugs/joiner_rollbacks_test.cc`
- **Found by:** writing the proof
- **Known issue:** A lease can be granted twice if the only disk that two hosts share goes back by over 3 s, with no connection broken, while one of them is joining. Mend lost paths promptly, so that any two hosts share two disks.

## How it showed

In the simulator, R reaches A and C, trusts A, and is frozen for 5 s as it begins to claim an ID. H, on A and B, is granted a lease after its claim has ripened, and is then cut off.
A goes back to before that claim. R joins, and is granted the lease 33 s before H's writes must have ended.

## Cause

[Ripening](R524.md) relies on the rival's own pulses to show a long rollback. A joiner has none between the time when it comes to trust a disk and its first pulse, and `LossWatch::start` does not count that time as a gap.

## Left to try

Count it as one, so that the first claim on a bare majority waits for check-ins.
