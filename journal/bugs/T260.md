# T260. A guest's definition goes stale under a libvirtd that marks no changes

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_change_is_marked_though_the_lock_manager_has_been_turned_off`, `test_it_is_changing_for_as_long_as_libvirtd_lacks_the_preloaded_library` in `tests/test_libvirt_definitions.py`
- **Found by:** a second reading

## How it showed

The operator takes `lock_manager` out of `qemu.conf`, or libvirtd restarts without the preloaded library. Running guests keep their leases, and their definitions stayed `ready` through a change of their disks.
After a snapshot and the host's death, `tenure-ha` would have booted the snapshot's base.

## Cause

The guard went by the setting, and not by whether a definition had been published. The hook published at a reconnection or an adoption though nothing would mark the next change.

## Fix

The guard marks any guest that may have a definition. In those two set-ups the hook marks the definition, publishes none, and tells syslog.
At first it did so in the background, so a command could come first. [K115](K115.md) closed that.
