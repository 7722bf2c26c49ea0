# V1. Snapshot commands rewrite an image that is running elsewhere

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_qemu_img_rewrites_an_image_only_under_its_leases` in `tests/test_libvirt_writes.py`; `test_doctor_objects_to_a_libvirtd_without_the_preload` in `tests/test_libvirt_guards.py`; `test_a_snapshot_command_leaves_alone_an_image_that_runs_elsewhere` in `tests/libvirt/offline_stories.py`
- **Found by:** the history does not say

## How it showed

A guest was shut off on one host and ran on another. `snapshot-revert`, `snapshot-create-as` and `snapshot-delete` on the first each wrote to its image. The reproducer failed for all three without the fix.

## Cause

For a guest that is shut off, libvirtd runs `qemu-img snapshot` itself, with no call to the lock driver and no hook.

## Fix

A drop-in puts Tenure's `qemu-img` first on the `PATH` of libvirt's units. For `snapshot` and `resize` it takes the image's leases, and the `<lease>`s of the guests that are defined with it, for its own process. It then becomes the real program. The doctor objects to a libvirtd with another `PATH`.

libvirt ignores a failed `snapshot -d`, and forgets the snapshot, which stays in the image. The commands that run no program are [V20](V20.md).

## Cost

Each such command is followed by a drain, so the next one, or a start, waits about 2 s. They fail while `tenured` is down. libvirtd must be restarted after the upgrade.
