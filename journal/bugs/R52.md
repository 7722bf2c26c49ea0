# R52. A libvirtd that hung carries out a rescue's start after the guest has changed or stopped

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_rescues_start_is_refused_once_the_guest_has_been_stopped` in `tests/libvirt/comeback_stories.py`
- **Found by:** the work on `tenure-ha`

## How it showed

By reading: a start that had been given up could still boot the guest, from its old definition.

## Cause

To end `virsh create` does not end its call in libvirtd. That start asked for its leases as any other does, so it got them once they were free, and booted the old definition.

## Fix

`tenure-ha` puts the rescue's generation into the guest's metadata. Such a start goes on only if that rescue is open, both before and after it has taken its leases. The element is removed once the guest runs.

Presenting the generation, as `tenure run` does, was not chosen: for a guest that waits for a drain, and a failure turns the grant into an offer, which settles the rescue.

## Cost

A guest that is saved in the moment between its start and that removal is refused at its restore, until `virsh save-image-edit` removes the element.
A start fails on a host that finds the guest's `<shareable/>` disks on more arrays than the dead host did, since its lease then gets a new generation.
