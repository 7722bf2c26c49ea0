# A303. A drain can send a guest to a host whose will is full

- **Status:** open
- **Rank:** 4
- **Test:** `test_no_guest_is_sent_to_a_host_whose_will_is_full` in `tests/libvirt/drain_stories.py`
- **Found by:** the fix of [K773](K773.md)
- **Known issue:** A drain can move a guest to a host whose will is full. It runs there, but is not restarted if that host dies. The drain names it: migrate it to another host.

## How it showed

The first guest that a drain sent to such a host ran there with no definition. The drain named it, and sent no other.

## Cause

A host says how much memory it has for guests, and not how much room its will has.

## Left to try

Nothing has been built. The list of a fleet's guests could give each will's free sectors, from the index that it reads anyway, and the packing could count them. That needs a new field on the wire.
