# T121. After `disk gone`, a copy of the old LUN on another array needs no `--vacated`

- **Status:** fixed
- **Rank:** 2
- **Test:** `Repair.IsRefusedOnACopyOfADiskThatWasDeclaredGone` in `tools/sim/stories/repairs_test.cc`
- **Found by:** tests of T84's fix

## How it showed

[T84](T84.md)'s story, with a replica of the old LUN in place of a blank one.

## Cause

A label was taken to show which array the disk is on.

## Fix

A disk that was declared gone is always in doubt. `Gone.IsNotWaivedWhileItAnswersAgain` takes the array back under a lease, and now passes `--vacated`.

## Cost

Taking back a returned array under leases needs `--vacated`.
