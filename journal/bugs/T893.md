# T893. A `tenure run --definition` that is refused erases a lost guest

- **Status:** fixed
- **Rank:** 2
- **Test:** `Starts.OneWithNoRoomForItsDefinitionLeavesTheGuestLost` in `tools/sim/stories/starts_test.cc`; `test_a_user_who_may_not_define_a_guest_leaves_it_lost` in `tests/test_rescues.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

The host's will was full, or the user was not root. The command exited with 2, and the guest left the list for good.

## Cause

A refused definition still settled its rescue. A user's request was an ordinary grant.

## Fix

A rescue stays open if its new definition has no room. `tenure run` finds out whether it may define before it asks for a lease.

## Cost

None.
