# V48. An external snapshot is made of a guest that runs on another host

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_that_is_shut_off_here_gets_no_snapshot_while_it_runs_elsewhere` in `tests/test_libvirt_overwrites.py`; `test_no_external_snapshot_is_made_of_a_guest_that_runs_elsewhere` in `tests/libvirt/offline_stories.py`
- **Found by:** tests of libvirt

## How it showed

The command succeeded on a host where the guest was shut off. Its restore point was an image that went on changing. The first test failed without the fix.

## Cause

libvirtd only makes the overlay, so nothing asked for the leases of the base.

## Fix

Before any snapshot of a guest that is shut off, the guard takes the leases of its definition, and releases them. It cannot keep them, as an internal snapshot's `qemu-img` takes them itself. A guest that starts elsewhere just then is like one that starts from its old definition after the snapshot.

## Cost

Such a snapshot needs `tenured`, and waits for its host's `sync` once more.
