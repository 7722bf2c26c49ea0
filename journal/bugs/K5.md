# K5. A rebase takes no lease, and a live revert is refused too late

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_qemu_img_rewrites_an_image_only_under_its_leases`, `test_a_live_revert_is_refused_if_the_guest_could_not_start_again` in `tests/test_libvirt_writes.py`; `test_a_live_revert_is_refused_while_the_guest_still_runs` in `tests/libvirt/write_stories.py`
- **Found by:** a reading of libvirt's source

## How it showed

To delete an external snapshot, libvirt 11.3 runs `qemu-img rebase -u` on other overlays, and Tenure's wrapper let it through. A revert to a snapshot with a memory file killed the guest, and was then refused.

## Cause

The wrapper knew four of `qemu-img`'s commands. A restore was checked only in the new QEMU.

## Fix

The wrapper is gone: [`qemu-img`'s own opens take the leases](../guarding-writes.md). A revert first makes those checks of a start that need no lease of the running guest's.

## Cost

A revert can still fail after the old QEMU has ended: see [K115](K115.md) and [R423](R423.md).
