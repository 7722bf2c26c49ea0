# K613. A guest that only its own host can start waits 17 minutes after that host is back

- **Status:** fixed
- **Rank:** 3
- **Test:** `Fleet.TheOnlyHostThatCanStartAGuestTriesAsSoonAsItBoots`, `Fleet.AHostThatHasNeverFailedAtAGuestGetsItsTurnWithinOnePause` in `src/ha/fleet_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

Two hosts failed to start a guest nine times. Its own host booted, and did not try. In simulated time it could wait for over an hour.

## Cause

Each host counted the pause after a failure from when it next looked at the guest. A host that was still in an earlier pause looked late, and by the end of its new pause another had failed again.

## Fix

Every host counts from when the estate's token changed, so all pauses end together, and the line puts hosts that have failed last. The guest's own host, and one that has joined since the last try, make their first try with no pause.

At first a host that checked between a failure and its token counted from the failure before, and tried 250 s early. So a new token now corrects a pause that was just set.

To spare every host that has not failed the pause was not taken: a guest that starts nowhere would be tried 800 times in a row.

## Cost

One more try for each host that boots. On real processes, the guest ran 2 s after its host's boot.
