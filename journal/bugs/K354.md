# K354. A late start that is refused takes its guest off the list

- **Status:** fixed
- **Rank:** 2
- **Test:** `Starts.OneByHandThatFailsLeavesTheGuestLost` in `tools/sim/stories/starts_test.cc`; `test_a_start_by_libvirt_counts_only_from_its_hook` in `tests/test_rescues.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

`tenure-ha` was stopped while a start waited for its image's drain. The start was refused, and the guest was not listed again.

## Cause

The rescue had been given back, so the start took the guest's own lease as an ordinary grant.

## Fix

Each grant of a libvirt guest's own lease is a rescue, if the guest is lost. That also covers the guard that takes the lease for a moment, to write a guest's files. See [Who says that a guest runs](../settling-rescues.md).

## Cost

Such a start counts as a try.
