# R422. A rescued guest whose holder vanishes while the daemon is away is started again

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_so_does_one_whose_holder_is_killed`, `test_the_same_goes_for_a_librarys_holder` in `tests/test_rescues.py`; `Starts.ARescueWhoseTakerHasEndedIsSettledOnlyIfThatHeldItWhenItWasUp` in `tools/sim/stories/starts_test.cc`
- **Found by:** the fix of [T683](T683.md)

## How it showed

By reading, and then in its test.

## Cause

Nothing is left that knows when such a holder ended. If that was before its start command did, the guest must be tried again, and a guest that is lost for good is the worse mistake.

## Fix

A client that is granted a rescue locks a byte of a file beside the daemon's socket, until it gives the lease up or dies. `tenure-ha` tests that lock as its command succeeds, which needs no daemon. For libvirt, the success of `virsh` is that proof.
A rescue whose taker has gone waits 2 s for its rescuer's word. That replaces T683's wait in the flush.

A list of the processes that live would have cost a walk of `/proc` for each start, and would not show a release that has begun.

## Cost

Any guest that fails to start is lost again 2 s later, and not only one under `tenure run`. A holder that cannot open that file, as in a container that has only the socket, was still tried again until [R444](R444.md) was fixed.
