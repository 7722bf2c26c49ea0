# Z2. Each guest's end asks for the leases of all its images

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guests_own_processes_and_a_change_of_owner_ask_for_nothing` in `tests/test_libvirt_writes.py`; `test_a_guest_that_leaves_asks_for_no_lease_of_its_images` in `tests/libvirt/write_stories.py`
- **Found by:** tests of libvirt and images

## How it showed

With libvirt's default `dynamic_ownership`, a migration of a guest with a LUN and a shared base took 42 s to return, and not 4. The source waited for an exclusive lease of each, and then left its notes of their owners behind.

## Cause

It came with [K3](K3.md)'s fix. libvirt opens each image for writing to lock it while it moves or drops such a note. Only its other call that does so was exempt.

## Fix

This call is exempt too.

## Cost

None.
