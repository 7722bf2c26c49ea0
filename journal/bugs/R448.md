# R448. While a 0.4.0 daemon is a member, a guest whose host dies at a migration's switch is not listed

- **Status:** open
- **Rank:** 3
- **Test:** `OlderPeers.LeaveAMigratingGuestListed` in `tools/sim/open_bugs/older_peers_test.cc`
- **Found by:** a second reader of the changed tests
- **Known issue:** Until every host is upgraded, a guest is not restarted if its host dies at the switch of a migration, or during a snapshot. Start it by hand.

## How it showed

By reading. It is what [R428](R428.md)'s fix leaves. The story gives one member's pulses that release's level.

## Cause

An older daemon writes no receipt for a guest that arrives, so no offer stays listed beside one.

## Fix

None was built. A snapshot has no destination, so its offer could stay listed.

## Cost

None.
