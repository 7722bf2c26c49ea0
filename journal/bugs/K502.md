# K502. A host with a coarse watchdog is reset if it starts while the arrays hold writes

- **Status:** fixed
- **Rank:** 4
- **Test:** `KeptMargins.AJoinerWithACoarseChipOutlastsHeldWrites` in `tools/sim/stories/kept_margins_test.cc`
- **Found by:** a tester of fencing, who wrote none of the code

## How it showed

The arrays held writes for 27 s. A joining host with an iTCO-like device was reset after 22 s, with no ID.

## Cause

A claim was given up at three quarters of its expiry, which is after such a device has fired.

## Fix

Each wait of an armed joiner is a share of the time until its own device can fire. That covers claims, gates and posts.

## Cost

Such a host gives a claim up sooner: after 16 s of a stall, not 25.
