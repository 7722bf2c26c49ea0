# K731. A drain boots a guest that has been stopped, from a definition older than its snapshot

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_one_that_has_arrived_unseen_and_been_stopped_is_not_booted` in `tests/libvirt/drain_stories.py`; `test_one_that_is_stopped_on_purpose_as_it_arrives_is_not` in `tests/test_libvirt_marks.py`; `Marks.OneThatTheHookSaysWasStoppedDoesNot` in `tools/sim/stories/marks_test.cc`
- **Found by:** a tester of 0.5.0

## How it showed

The connection between two libvirtds dropped at a guest's switch. The guest arrived, got an external snapshot, and was shut down, while the drain moved its next guest. The drain then booted it from the old XML, and it wrote its overlay's backing file.

## Cause

The drain booted any guest that had left a paused copy and that it had not seen to run, within two minutes. That limit stood in for a proof.

## Fix

The drain boots nothing. A guest that libvirt ends as it arrives keeps its lease at its destination, and is rescued there: see [the decision](../following-each-guest.md).

## Cost

A destination that runs 0.5.0 does not keep such a guest, and nor does one that dies before it has listed the guest ([S220](S220.md)). The drain then keeps the paused copy, and names it.
