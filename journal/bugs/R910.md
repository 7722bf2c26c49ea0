# R910. A dead host's offered share waits for an array that its image is not on

- **Status:** fixed
- **Rank:** 4
- **Test:** `OfferedShare.OfADeadHostWaitsOnlyForTheImagesDisk` in `tools/sim/stories/offered_shares_test.cc`
- **Found by:** CI's seeds

## How it showed

At `b8944ab`, seed 12963 made no progress: "its writes may still land on disk 2". That disk was down for good, and the image was on disk 1. The seed now passes, but only because its draws have moved.

Seed 4356 at `8d9a47cb` looked alike. It passes now too, and was not traced.

## Cause

[K218](K218.md)'s fix stores an entry's disputed disks beside its process ID. An open offer uses those bytes, so `unpack_pid` leaves every image disk disputed, even one that all its holders named.
`must_drain` then finds no disk on which the taker agrees with them, and waits for all. The story passes without its offer.

## Fix

A share's offer has no [tie](../tied-offers.md), so those bits list its undisputed disks. Zero, as 0.4.0 writes, still means that all are disputed.

## Cost

None.
