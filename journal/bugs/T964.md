# T964. Reverts fail while the released daemon still runs under the new programs

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_daemon_that_knows_no_reservations_stops_no_call` in `tests/test_libvirt_reservations.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

After an upgrade with no reload, every revert, and every deletion of a snapshot of a guest that was shut off, failed with "the action is unknown".

## Cause

The fix of [R423](R423.md) asks the daemon for a reservation, which that of `462efb08` refuses.

## Fix

The guard goes on after that one refusal. It still checks that it can take what the call will write.

## Cost

Until it is reloaded, such a daemon keeps no lease between the two QEMUs, as in its own release.
