# T82. After a power loss, a guest's autostart is refused for its own host's last boot

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_autostart_waits_for_the_leases_of_its_hosts_last_boot` in `tests/libvirt/start_stories.py`
- **Found by:** tests of libvirt

## How it showed

A host booted within the fence time, and joined with a free ID. Its guest was refused after 6 s, as held by that host, and libvirtd does not try again.

## Cause

The fix of [V41](V41.md) waits only while the daemon is joining. The old ID looks live until it has been watched for a fence time.

## Fix

A start also waits while the lease is with another ID that has this host's name, for up to 90 s and a fence time. With that undone, both cases of the story failed: the autostart was refused as held by its own host.

## Cost

If two live hosts have one name, a start that conflicts with the other's guest takes that long to be refused.
