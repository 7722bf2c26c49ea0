# A500. A parked guest is listed as lost after one other host reboots

- **Status:** fixed
- **Rank:** 3
- **Test:** `Parking.HostsWithSlowClocksNeverSeemToHaveJoinedSince` in `tools/sim/stories/parking_test.cc`
- **Found by:** an audit of 0.5.0, which ran the stories on other seeds; and a tester, on real daemons

## How it showed

Two stories of parking failed on 9 and 7 of 40 values of `TENURE_SEED_SHIFT`. One host of three had rebooted since the guest was parked, and the guest was listed as lost, so `tenure-ha` would have started it.

A tester then showed it with no clock touched: a host booted as two arrays restarted, or as its one peer reloaded, and `tenure-ha` started the guest.

## Cause

A guest comes back once two thirds of the hosts have joined since its mark. The date of a join was worked out from each pulse, as its generation clock less its age.
The generation clock follows the fastest host's, and the age the host's own. So a slower host's join moved later for as long as it ran, by 9 s a day at 100 ppm, and in the end passed the mark. A newcomer that leaps to the wall clock moved every running host's join at once, by 11 hours after a month. [F907](F907.md) had the same cause.

## Fix

Each pulse states the generation clock at its host's claim of the ID, which never changes. Any mark or grant by a host that has seen that boot has a higher number, so they are ordered as generations are, and no clock's rate matters.
Parking and certain fences go by it. That also ends what F907 left: a fence that was refused once the ID had a new holder.

A mark could have listed the epochs of the hosts that ran. At 800 hosts that is over 400 bytes for each guest, where a will promises room for 15.

## Cost

8 bytes of each pulse. A host that joined under 0.5.0 states no boot until it joins again, and keeps the old estimate until then.
