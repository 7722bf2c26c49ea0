# T52. A host hears vouchers only from the lowest 32 IDs

- **Status:** fixed
- **Rank:** 3
- **Test:** `SparseIds.TheLowestTakesTheWordOfAFarOne`, `SparseIds.OneHostThatKeptItsConnectionsEndsEverybodysBlindness` in `tools/sim/stories/sparse_ids_test.cc`
- **Found by:** tests of the core

## How it showed

Four hosts ran on disks formatted for 800, with one array down. The daemon with the lowest ID was restarted. It stayed blind, and so did each host that booted later, though three peers had kept
their connections. They refused free leases that named no disks until the array returned.

## Cause

A host listened to at most 32 consecutive IDs, from the lowest in use. IDs are picked at random, so that was often one host, or the listener itself.

## Fix

It listens to the eight lowest IDs in use, wherever they lie. After four renewals it adds eight of the others, by turns. Whoever takes a full voucher passes it on, so one host that kept its connections is enough.

## Cost

Each look is up to 16 small reads in a sparse table, where it was one. They are made only while a disk is not fully trusted.
