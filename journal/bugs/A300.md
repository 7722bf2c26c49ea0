# A300. A host that has not seen a guest since its snapshot starts it on the base

- **Status:** open
- **Rank:** 2
- **Test:** `test_nor_does_a_host_that_has_not_seen_the_guest_since` in `tests/libvirt/old_definition_stories.py`
- **Found by:** the fix of [K734](K734.md)
- **Known issue:** If a guest is defined on several hosts, gets a snapshot or a new disk on one and is then stopped, `virsh start` or autostart on another uses the old images, and can write a snapshot's base. Keep a guest defined only where it runs, as `tenure drain` does.

## How it showed

Under libvirt 9.0, a guest was defined on two hosts. It got an external snapshot on the first, and was stopped there. `virsh start` on the second booted the snapshot's base.

## Cause

A guest that is stopped leaves every will, so nothing knows its last disks. A base does not know its overlays. Nor does a running guest show whether a disk was added or removed for good.

## What was tried

| Option | Outcome |
| --- | --- |
| Leave no definition behind | Built, for drains. A host that dies, or a plain migration, still leaves one. |
| Refuse a start on any host that the guest has left, until it is defined again | Not built. It misses a host that has never run the guest, as in this test, and refuses every guest that has no new disks. |
| Keep each stopped guest's images on Tenure's disks | It would work. It needs a new record that outlives its host, room for every guest that has ever run, and a way to remove one. |
