# T603. Other hosts never see the process ID of some holders

- **Status:** fixed
- **Rank:** 3
- **Test:** `SettledDebts.HideNoProcessIdEvenIfTheyEndDuringAClaim` in `tools/sim/stories/settled_debts_test.cc`
- **Found by:** a tester of the core, who wrote none of the code

## How it showed

A host took an offer, released the lease, and asked again a second later. Twenty seconds on, others still saw its holder as process 0.

## Cause

The debt for the offer was settled during the new claim, and the grant copied the claim's `taken`. That shares its place with the process ID.

## Fix

A grant writes what the host owes by then.

## Cost

None.
