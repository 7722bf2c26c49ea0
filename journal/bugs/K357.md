# K357. Three power cuts give up every guest of a small cluster

- **Status:** fixed
- **Rank:** 3
- **Test:** `Fleet.TenPowerCutsAreForgivenThoughAHostHasNoGuest` in `src/ha/fleet_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

It took a host with no guest, fixed host IDs, or a `tenure-ha` that started after the verdicts.

## Cause

The fix of [T234](T234.md) guessed at power cuts from how many estates appeared together, and only a service that saw them come could tell.

## Fix

Pulses say when each host joined. A death counts only if a third of the hosts that now run had joined before it. The rescuer records the others as `power_cuts`, beside `hosts_lost`, so every host agrees afterwards. Ten is still the most.

## Cost

One more byte in a trial and in a guest's item. A host of 0.4.0 drops it, and those cuts then count. A guest that kills the last host that runs is forgiven that death: see [R801](R801.md).
