# T1086. A guest keeps its `<rescue>` if libvirtd hangs just after its start, and cannot be restored later

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_tag_of_a_rescue_is_removed_though_libvirtd_fails_at_first` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

libvirtd was stopped for 45 s. After a later `virsh managedsave`, the start was refused as a late rescue.

## Cause

The publisher ignored a failure to remove that element, and ended once it had published.

## Fix

After it has published, it tries again every 5 s until the element has gone, the guest has ended, or a later publisher has begun.

## Cost

None.
