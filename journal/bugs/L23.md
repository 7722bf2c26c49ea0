# L23. One early presenter of a share keeps out its host's other readers

- **Status:** fixed
- **Rank:** 3
- **Test:** `ShareHandover.AnEarlyPresenterLetsItsHostsOtherReadersBy` in `tools/sim/stories/shares_test.cc`
- **Found by:** tests of the clients

## How it showed

A client waited for a share that its giver had not offered yet. Meanwhile that host refused plain readers, and presenters of other, open offers of the lease.

## Cause

The first presenter kept the host's turn unless it waited for a drain. That suits a writer, as only one generation can be current. Each host's share has its own.

## Fix

Such a presenter is parked too, as in [L10](L10.md). Other presenters bid meanwhile, and then plain readers, as far as the first writer.

## Cost

The presenter looks again each second, which interrupts a plain reader's ballot. Since [L27](L27.md), that spares its first.
