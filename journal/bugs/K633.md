# K633. Small guests spread over every host, and a large one stays off though all would fit

- **Status:** fixed
- **Rank:** 4
- **Test:** `Fleet.SmallGuestsLeaveRoomForLargeOnes` in `src/ha/fleet_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

One guest of 8 GiB and eight of 1 GiB were lost, and three hosts had 8 GiB free each. The large one stayed off.

## Cause

Hosts kept room only for guests of a higher priority.

## Fix

Among guests of one priority, they keep it for larger ones too. See [room for lost guests](../room-for-lost-guests.md).

## Cost

Where room is short, small guests wait until the large ones are seen to have gone: 0.5 s more for one host's 150 guests, and 2 s for forty hosts'.
