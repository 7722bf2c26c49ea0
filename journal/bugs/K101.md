# K101. H51 is marked fixed, but a rival takes a running holder's lease 30 s early

- **Status:** fixed
- **Rank:** 2
- **Test:** `SlowWitness.SpeaksForAHostThatRidesOutACut` in `tools/sim/stories/slow_witnesses_test.cc`
- **Found by:** a reader who compared the journal with the ledger, and wrote none of the code

## How it showed

At `462efb08`, `TroubledWitness.KeepsLookingWhileEveryDiskIsSlow` failed with `TENURE_SEED_SHIFT` 2700 and 23300. Later changes moved those seeds to a pass without a fix.

## Cause

It is [Z10](Z10.md)'s first case. The witness left its next look to a hint, which gave way to the holder's own takeover, and its word ran out though it had never found the holder standing still.

## Fix

See [Z10](Z10.md): such a word no longer runs out by itself.

## Cost

See [Z10](Z10.md).
