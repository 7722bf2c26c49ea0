# K624. `tenure lost` shows a hash for a name, the log blames a healthy host, and status gives two times to one expiry

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_libvirt_guest_with_no_definition_is_down_under_its_name` in `tests/test_guests_down.py`; `Fleet.AHostThatFailsToStartAGuestIsNotSaidToHaveLostIt` in `src/ha/fleet_test.cc`; `StatusView.ThisHostHasOneTimeToItsExpiry` in `src/cli/status/status_view_test.cc`
- **Found by:** a trial of the packages, made as an operator would

## How it showed

- A lost guest with no definition showed as a UUID and a hash, though status had its name and its image's path.
- After a failed start, the next said that the guest "was lost on" the host that had failed.
- Just after a join, status gave this host both 19.9 s and 20.3 s to an expiry of 20 s.

## Cause

- The name and the path are the lease's value, which wills did not keep.
- After a failed rescue, a lost lease's host is the rescuer.
- The summary went by this host's own timers, and its row by the span that peers allow it, which is the longer of its last two.

## Fix

- A will's index keeps those labels. They follow the items, so 0.4.1 passes over them. To read the dead host's area instead would have worked only until its ID was used again.
- The log, the event and `tenure lost` say that the host was the last to try.
- The row goes by this host's own timers too.

## Cost

A label takes its length and 7 bytes of the index, before compression. A lease that was granted under 0.4.1, or that such a host inherits, has none.
