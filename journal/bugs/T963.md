# T963. A lost guest can get a snapshot between two failing rescues, and come back on its base

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_lost_guest_gets_no_snapshot_between_two_rescues` in `tests/test_rescue_remainders.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, in 2 of 5 stories with two rescuers. It is what [T890](T890.md)'s fix leaves.

## Cause

The guard reads the list, passes through the guest's lease, and reads the list again. A rescue can hide the guest from each read.

## Fix

The guard's last read of the list is made while it shares the guest's lease, which no rescue can then have.

## Cost

One more share for each change to the snapshots of a guest that is shut off.
