# F900. One silent rollback hides a grant from a host that starts just after it

- **Status:** fixed
- **Rank:** 2
- **Test:** `RipeClaims.OutliveARollbackJustBeforeTheRivalStarts` in `tools/sim/stories/ripening_test.cc`
- **Found by:** a tester, on real daemons

## How it showed

H reaches A and B, and R and V reach A and C. V is frozen for 3.5 s, and R's daemon is down. H is granted a lease, and hangs. A goes back those 3.5 s, and breaks no connection.
R starts, and is granted the lease 9 s later, while H's holder runs.

## Cause

R took V's voucher for proof of all that came before its own first pulse. But V had had a gap, which only V's own claims would have checked. A new daemon also forgot its predecessor's gaps.

## Fix

The time before a host's first pulse on a disk is a gap, and so is its predecessor's last. H fell silent before R started, so that gap reaches back for twice the fence time and `drain`.

That alone made a host that reboots with a path down wait for its own predecessor's verdict, and three stories failed. So each pulse says how long its host has had no gap on each disk. A starter that sees one from after its own start moves its gap back by as much.

## Cost

A host that lacks a disk takes up to 6 s for its first grant after a start. If another fell silent while no peer was watching, as in a power loss, it waits for that host's verdict. In a fleet of over 256 it waits for any silent host's.
With a cache, a host that has just joined may not know that the fleet is large, and then takes its own check-ins. That was not measured at full size.

A host that died over 76 s before the gap's end was not drained for. That was [K703](K703.md), whose fix took the limit away.
