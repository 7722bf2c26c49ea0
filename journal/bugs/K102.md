# K102. Tests kill a peer while a host is still on probation

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_daemon_that_could_not_take_over_does_not_call_a_release_done` in `tests/test_restart.py`
- **Found by:** CI

## How it showed

That test failed 16 of 500 runs: an acquire was answered as unavailable, and not as busy.

## Cause

The fixtures returned once each host had joined. One that joined second votes only when it has seen its peer renew twice, and the test had killed that peer by then.

## Fix

Every fixture waits for the event `voting`. The lab's status shows it too, for hosts that a test starts by itself.

## Cost

Up to 2 s in the set-up of each test.
