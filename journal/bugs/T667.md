# T667. A death that release 0.4 judged holds up its leases after every reload

- **Status:** fixed
- **Rank:** 3
- **Test:** `VerdictsThatNameAnotherHost.CountIfAnEarlierReleaseGaveThem`, `VerdictsThatNameAnotherHost.OtherwiseCostOneWait` in `tools/sim/stories/undone_restores_test.cc`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A host had once joined blind. Its next boot died, and release 0.4 gave the verdict. After the upgrade, each new daemon refused its leases for a fence time, and status was `unavailable`.

## Cause

That release carries the last name over to the next verdict. Since [I1](I1.md)'s fix such a verdict counts for no other host. Each daemon proved the host dead again, and told nobody.

## Fix

A spare bit says that a verdict counts only for the host that it names. Release 0.4 clears that bit whenever it writes a notice, so its verdicts count as they did.

The first attempt only had a host post a name once it had outwaited the holder. That left one wait after each upgrade. It stays, for verdicts whose judge never saw the record.

## Cost

While hosts of release 0.4 run, [I1](I1.md)'s defence can be lost.
