# A503. A daemon that takes over does not renew while a write to its folder hangs

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_new_daemon_renews_while_a_write_to_its_folder_hangs` in `tests/test_stalled_starts.py`
- **Found by:** CI, as lead [F100](../leads/F100.md), and an audit of 0.5.0

## How it showed

A host was reset once in CI, after its daemon had been killed and the next neither renewed nor ended. A pipe in the place of one of the daemon's notes shows the same on demand.

## Cause

Before its first renewal, a daemon replaced its socket, changed that file's group, and wrote three notes beside it, all on the thread that renews.

## Fix

A daemon that takes over does all of those on another thread, and takes clients once they are done. It renews, and stops its holders at an expiry, meanwhile.
To renew once and then write would only have bought one expiry, and the stall in CI was longer than that.

A daemon that is to join still writes first, as a host that cannot serve must not join.

## Cost

None that shows. Before it renews, a daemon must still read its program and its settings, and note any protected device or moved disk in `/run`.
