# D45. A proxy's hold that fails across a restart keeps what it took

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_hold_that_fails_across_a_restart_takes_nothing` in `tests/test_libvirt_library.py`
- **Found by:** tests of the clients

## How it showed

A hold took one lease, and waited for the offer of another. The daemon reloaded, the call timed out, and the process still had the first.

## Cause

The call was sent again, and found that lease held. Only what the new attempt had taken was undone.

## Fix

Each lease's note names the call that took it, and says whether it was an offer. A call that fails releases those, or offers them again.
Any hold that succeeds clears the marks, since the process may then be using every lease.

## Cost

A ward's note has two more fields at its end, and is written once more for each hold.
