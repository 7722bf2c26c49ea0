# L3. A presenter that dies makes a held lease show as free, and kills a later offer

- **Status:** fixed
- **Rank:** 3
- **Test:** `DeadPresenter.NeverMakesStatusShowAHeldLeaseAsFree`, `DeadPresenter.NeverMakesAWatchSayThatNobodyLeads`, `DeadPresenter.DoesNotUseUpAnOfferThatIsMadeAfterItsVerdict` in `tools/sim/stories/dead_presenters_test.cc`
- **Found by:** the history does not say

## How it showed

A host presented a generation before it was offered, and died. Once its ID was used again, status and watches showed the held
lease as free. An offer made minutes later closed by itself.

## Cause

The claim said that it took the offer on the caller's word.

## Fix

The claim says so only once the ballot has found the offer, and that write is on a majority before the grant. `handover.pml`
follows, and now counts an offer as given up only if it was made before the presenter died. The tests failed without the fix.

## Cost

One more write and roll call in each handover. Hosts of 0.2.0 already take this path when their guess of a generation is too low,
so they read it rightly.
