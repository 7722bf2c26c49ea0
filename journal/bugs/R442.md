# R442. A guest that is stopped and resumed past libvirt is unlisted for up to 11 s

- **Status:** open
- **Rank:** 3
- **Test:** `test_so_is_one_that_is_stopped_and_resumed_past_libvirt` in `tests/test_libvirt_pauses.py`
- **Found by:** the fix of [T765](T765.md)
- **Known issue:** After `stop` and `cont` on QEMU's monitor, a guest is not restarted if its host dies within 11 s. Use `virsh suspend` and `resume`.

## How it showed

By reading. It is what [R428](R428.md)'s fix leaves of T765, and takes a command to QEMU's monitor.

## Cause

The lock driver makes the same calls for such a stop as for `virsh suspend`, and none for the resume.

## Fix

None was built. If every pause stayed listed until the hook's watcher saw it, a guest that was suspended on purpose could be restarted, which is worse.

## Cost

None.
