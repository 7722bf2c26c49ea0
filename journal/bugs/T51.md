# T51. A save during a restart of the daemon cannot be restored

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_save_rides_out_a_restart_of_the_daemon_or_a_stall` in `tests/libvirt/save_race_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

`virsh managedsave` succeeded while `tenured` was down for 4 s, or all arrays stalled for 9 s, and left no note. The story's three restarts failed without the fix.

## Cause

The pause made no offer, and the hook gave up at the first error that no status explained.

## Fix

The guard of [T49](T49.md) waits for the daemon before the save begins, and so does the save's pause. The guard then presents the offers for 3 minutes, unless they have closed.

## Cost

A save is refused if the daemon stays down for 30 s.
