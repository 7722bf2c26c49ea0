# R303. With `--fence` and a long `--drain`, a stall soon after two errors resets a host early

- **Status:** open
- **Rank:** 4
- **Test:** `FixedFences.LeaveAHostItsMarginAfterTwoErrors` in `tools/sim/open_bugs/fixed_fences_test.cc`
- **Found by:** a reader of the journal, who wrote none of the code
- **Known issue:** A cluster with both `--fence` and a `--drain` over 2 s rides out a third less of a stall that follows write errors. Use `--ride-out` or a profile.

## How it showed

[P21](P21.md) admitted it. In the simulator all three hosts were reset by a stall of 29 s.

## Cause

A host that has lost two slots pauses between pulses, and a fixed fence time cannot grow by that pause.

## Fix

None yet. Refusing the two options together would stop clusters that have them. Status could count the pause in what a host rides out.

## Cost

None.
