# T963. A lost guest can get a snapshot between two failing rescues, and come back on its base

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_lost_guest_gets_no_snapshot_between_two_rescues` in `tests/test_rescue_remainders.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** While a lost guest's starts keep failing, a snapshot of it can get through, and the guest later overwrites the base. Stop `tenure-ha` on every host before you change such a guest.

## How it showed

Under real libvirt, in 2 of 5 stories with two rescuers. It is what [T890](T890.md)'s fix leaves.

## Cause

The guard reads the list, passes through the guest's lease, and reads the list again. A rescue can hide the guest from each read.

## Fix

None was built. Read the list while the guard shares the lease.

## Cost

None.
