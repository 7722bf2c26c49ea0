# K109. A judge ignores a last pulse that its host counted on snapshots

- **Status:** fixed
- **Rank:** 2
- **Test:** `LastPulses.CountThoughOnlySnapshotsMadeTheirMajority` in `tools/sim/stories/last_pulses_test.cc`
- **Found by:** a reader who compared the journal with the ledger, and wrote none of the code

## How it showed

Two stories gave a lease 0.8 s before its last holder's writes must have ended: `LyingDisks.AHostThatSeesTwoUnshared*` with `TENURE_SEED_SHIFT=51200`, and `*OnSnapshots.AHostThatIsSwitchedOffAtAnyTime*` with 61800.

## Cause

The host sent one pulse to two snapshots and the real third disk, and counted it. It lost that disk before it could notice. The judge saw the pulse on a minority, took it to have come too late, and gave its verdict one renewal early.

## Fix

Only disks that have a WWID can show that a pulse missed its majority, since no snapshot passes for one. `scripts/test-all shifted` now runs every story on other seeds, and fails on any breach of safety. The lesser failures on other seeds are [R200](R200.md) and [R220](R220.md).

## Cost

On disks with no WWID, a host whose last pulse reached only a minority has its verdict one renewal later.
