# T233. A rescue by a host whose will is full loses the guest's definition

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_rescue_into_a_full_will_loses_no_definition` in `tests/test_lost.py`; `Rescues.AHostWithNoRoomForTheDefinitionIsRefused`, `Rescues.OneThatCannotReadTheDefinitionWritesNoReceiptUntilItsGuestStops`, `Rescues.AHostWhoseWillWasFullTakesAllItsGuestsBackAndDefinesThemAgain` in `tools/sim/stories/rescues_test.cc`
- **Found by:** tests of lost leases and `tenure-ha`

## How it showed

A host with no room for definitions rescued a guest, and `tenure-ha` logged only that it had started. When that host died, the guest was not started, since "its definition was being changed".

## Cause

A rescue reserves no room in the rescuer's will. To settle it writes the receipt even if the copy fails, and `tenure-ha` ignores that error.
The items that a host inherits with its ID take room too, so after a power cut a will that was half full could be enough.

## Fix

A rescue sets its room aside before its ballot, or is refused. If it cannot read the definition, it writes no receipt while its guest runs.
A definition that is in the rescuer's own will stays in place. New leases leave 1/128 of a will free for such rescues, and a definition that is replaced may use the old one's room.
