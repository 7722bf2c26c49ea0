# R420. A lost guest that is started by hand loses its definition if that start is cut short

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_start_by_hand_keeps_the_old_definition_until_it_has_saved_its_own` in `tests/test_rescues.py`; `Starts.OneWhoseHostDiesAtAnyStepLeavesTheDefinition` in `tools/sim/stories/starts_test.cc`
- **Found by:** the fix of [Z21](Z21.md), as part of [Z22](Z22.md)

## How it showed

`tenure run --definition`, or its host, died between the last write before its grant and the saving of its definition. `tenure-ha` never started the guest again.

## Cause

It asked for an ordinary grant, which ends the old definition.

## Fix

It tells the daemon that it will define the lease before it writes anything. The grant is then a rescue, as for a start by libvirt, and the new definition settles it.

## Cost

Such a start no longer clears `hosts_lost`, which takes 10 minutes as after any rescue. One that fails counts as a try.
