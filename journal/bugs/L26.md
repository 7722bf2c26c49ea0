# L26. A repair takes a host's word that is no longer true

- **Status:** fixed
- **Rank:** 2
- **Test:** `UrgentRepairs.TakeNoWordThatHasCeasedToBeTrue` in `tools/sim/stories/urgent_repairs_test.cc`
- **Found by:** tests of T122's fix

## How it showed

A holder's address led to a blank LUN on a new array for 0.3 s, and then to the old array again. Another host's plain repair was accepted. The holder died with a write in the old array, which landed after the takeover.

## Cause

[T122](T122.md)'s fix had a host say at once that it cannot use a disk. It did not take that back until its next renewal, and the repair believed any copy of the pulse.

## Fix

At first the host took it back as soon as it used the disk again. That left a host which could not: [L32](L32.md), whose fix has replaced this one.

## Cost

That of L32.
