# K783. One destination that hangs costs a drain an hour for each guest, and pins them

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_host_whose_libvirtd_hangs_is_passed_over` in `tests/libvirt/drain_stories.py`
- **Found by:** a tester of 0.5.0

## How it showed

One of two destinations had a libvirtd that hung. Each guest that was packed for it waited the whole `--timeout`, and could then go nowhere else, as its own libvirtd still waited.

## Cause

A migration was begun with no question to the destination, and a failure counted only for that guest.

## Fix

The drain first asks the destination for its guests. One that gives no list within 20 s is passed over for two minutes, for all guests. A libvirtd that restarts within that time costs no guest a try.

## Cost

A libvirtd that is down holds up one of the drain's migrations for those 20 s.
