# V41. A guest does not autostart on a host that is slow to join

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_autostart_waits_for_a_host_that_is_slow_to_join` in `tests/libvirt/start_stories.py`
- **Found by:** a hint from testing

## How it showed

A host booted while it could not reach two of its arrays, for 50 s. Its guest's autostart was refused, and libvirtd does not try again. With only one array down, the guest started.

## Cause

`tenured` tells systemd that it is ready before it has joined, and a start waited 6 s, or 30 s at most. A join after a power loss can take about a minute.

## Fix

A start waits up to 90 s while the daemon says that it is joining. The daemon still reports ready at once: otherwise a host that cannot join would have no libvirtd, and systemd would end the daemon at its start timeout.

## Cost

On a host that cannot join, each start is refused only after about 100 s.
