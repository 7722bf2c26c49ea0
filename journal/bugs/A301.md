# A301. A boot script starts a lost guest on an image that it has left

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_script_that_runs_at_boot_does_not_start_it_on_an_image_that_it_has_left` in `tests/libvirt/old_definition_stories.py`; `test_nor_on_any_other_image_until_it_is_forgotten` in `tests/test_libvirt_stale_starts.py`
- **Found by:** a reader of the ledger

## How it showed

Under libvirt 9.0, a block copy moved a guest's disk, and its host died. `virsh start` on a host that had it defined from before booted the old image, and took the guest off the list.

## Cause

[K602](K602.md)'s fix trusted any start that a client had asked for. A script looks just like an operator.

## Fix

Every start of a lost guest needs the images that it had, and is refused if its definition is changing. The code that told an operator from libvirt is gone.

## Cost

To start a lost guest on other images, or after a change that was cut short, an operator or a cloud must first run `tenure lost --forget`.
