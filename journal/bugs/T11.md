# T11. A network disk that is unplugged and plugged in again at once has no lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_network_disk_that_is_plugged_in_again_at_once_has_its_lease` in `tests/libvirt/plug_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

After `detach-device; attach-device`, a guest on another host started with the same disk.

## Cause

The unplug's hook was still releasing the lease, and the plug's hook tried once.

## Fix

Each hook follows every change for a minute, and tries again while a lease is lacking. The plug now takes the lease itself too: see [V21](V21.md). The test is the story that found it, which failed 2 of 2 times before.

## Cost

A hook process lives for a minute after each plug.
