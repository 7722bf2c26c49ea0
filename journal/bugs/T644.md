# T644. `maintain --will-size` takes away host IDs that are in use

- **Status:** fixed
- **Rank:** 3
- **Test:** `Growth.LargerWillsTakeNoOpenIdAway` in `tools/sim/stories/growth_test.cc`
- **Found by:** a second tester of the operator's tools, who wrote none of the code

## How it showed

A cluster had grown to 7 hosts. Larger wills cut its 10 IDs to 6 without a word, and the last host waited for good.

## Cause

The spare IDs were fitted to the disks without a look at the gates.

## Fix

Without `--hosts`, that is refused if an open ID would go. The command says how many closed ones did.

## Cost

None.
