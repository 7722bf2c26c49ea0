# Z3. A commit from the middle of a chain leaves its file behind

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_and_remove_a_closed_backing_file_unless_another_guest_reads_it` in `tests/test_libvirt_writes.py`; `test_a_commit_from_the_middle_of_a_chain_removes_its_file` in `tests/libvirt/write_stories.py`
- **Found by:** tests of libvirt and images

## How it showed

Under libvirt 11.3, `snapshot-delete` of a running guest's older snapshot waited 6 s more and succeeded. Its overlay stayed on the server.

## Cause

It came with [K3](K3.md)'s fix. The removal needs the file's leases, and the guest itself still shared them.

## Fix

When a guest's job changes a file that its QEMU has closed, the guest's shares of it are released first.

## Cost

None.
