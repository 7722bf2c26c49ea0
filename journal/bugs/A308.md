# A308. A drain counts a destination's guests that have no definition twice

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_but_not_twice_if_linux_counts_it_already` in `tests/libvirt/drain_stories.py`
- **Found by:** a tester of the fix of [K780](K780.md)

## How it showed

With no `memory` set, a host had five such guests and 144 MiB available. A drain found no room there for 32 MiB.

## Cause

The drain took those guests from the host's offer, which was already cut to what Linux had available.

## Fix

A host also says how far its offer is below its limit. Such guests take from that first. Those that are on their way, or that this drain has sent, count in full.

## Cost

One more field in a will and on the wire, which 0.5.0 passes over. A destination of 0.5.0 does not give it, so [K780](K780.md) stays there.
