# K359. After `disk gone`, `tenure-ha` waits for that array for good

- **Status:** fixed
- **Rank:** 3
- **Test:** `View.NoHostLacksAnArrayThatWasDeclaredGone` in `src/ha/fleet_test.cc`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

An array was declared gone, and a guest that named no image disks lost its host. Every `tenure-ha` said that it did not reach that array.

## Cause

Its view counted a disk that was declared gone as one that the host lacks.

## Fix

No host lacks such a disk.

## Cost

A guest whose image really was on that array is tried, and fails to start, ever more rarely.
