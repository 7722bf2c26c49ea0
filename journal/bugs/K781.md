# K781. An unpark is reported as a failed start

- **Status:** fixed
- **Rank:** 3
- **Test:** `Marks.AnUnparkOnAnotherHostIsNoFailedStart` in `tools/sim/stories/marks_test.cc`; `test_it_keeps_its_room_on_a_host_that_is_over_its_limit` in `tests/test_parking.py`
- **Found by:** a tester of 0.5.0

## How it showed

After an unpark for a host that was down, the event said that the guest had "failed to start", and one that waited for room had "1 start failed". An unpark on its own host gave "was lost on".

## Cause

An unpark lets a guest go by a rescue that it gives back. And the events had no words for a parked guest.

## Fix

That rescue is given back with a remark of its own, and counts as no try. The event and `tenure-ha`'s log take their words from one function.

## Cost

A host of 0.5.0 still counts it, and shows the remark.
