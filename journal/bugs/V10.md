# V10. A snapshot in a pause releases an overlay whose path is a link

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_snapshot_releases_no_overlay` in `tests/test_libvirt_guards.py`; `test_a_paused_guest_keeps_the_lease_of_an_overlay_whose_path_is_a_link`, `test_such_a_guest_resumes_while_another_array_is_down` in `tests/libvirt/snapshot_stories.py`
- **Found by:** the history does not say

## How it showed

Another host started on the overlay, or the guest stayed paused while an unrelated array was down. The second reproducer and the quick test failed without the fix. The first already passed.

## Cause

libvirt releases the lease before the status lists the overlay, and a descriptor does not show the link.

## Fix

No lease is released while the guest's job is a snapshot.

## Cost

The lease of an overlay whose snapshot failed stays until QEMU exits.
