# K612. After a power cut, lesser guests take the room of those whose host stays down

- **Status:** fixed
- **Rank:** 3
- **Test:** `Fleet.AfterAPowerLossImportantGuestsOfAHostThatStaysDownGetRoomFirst`, `Fleet.RoomIsKeptForAHostWhoseVerdictComesAMomentLater` in `src/ha/fleet_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

Two of three hosts came back, and filled up with their own guests of priority 0. The third's guests of priority 100 stayed off.

## Cause

A host kept room only for guests that it had listed, and listed another host's only after 10 s, in which that host might still join. It also claimed at the first verdict, though another was a moment away.

## Fix

The hosts at the head of a line list its guests at once, and claims wait up to a drain time for verdicts that are due. See [room for lost guests](../room-for-lost-guests.md).

## Cost

After a power cut in a large fleet, each host lists about six more estates. A verdict that comes over 2 s later is a later death, and gets the room that is left.
