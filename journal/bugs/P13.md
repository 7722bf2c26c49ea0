# P13. A refusal names a generation that had been released

- **Status:** fixed
- **Rank:** 3
- **Test:** `DrainWaiters.ARefusalNamesTheHolderThatEndedAndNoLaterOneThatReleased` in `tools/sim/stories/drain_waiters_test.cc`; `Ledger.KeepsAGenerationWhoseEntryGoesBackToAnEarlierHolders` in `src/protocol/core/ledger_test.cc`
- **Found by:** the promise check

## How it showed

A refusal named a holder whose release had returned before the call began. In the story, an unmapped holder ends while array C is
stalled. A mapped one on its host comes and goes. A third request is then told that the second has ended, and that it waits for C.

## Cause

The fix of [L10](L10.md) lets a writer pass its own host's ended holder. At its release the entry is abandoned again, and it was
given the later generation so that none could be used twice. Refusals and status name the entry's generation.

## Fix

The entry goes back to the generation of the holder whose writes it stands for, and the later one goes into the host's floor, as
at any release. The story failed without the fix. Every seed now checks that no refusal names a released generation.

## Cost

None. Hosts of 0.2.0 obey the floor.
