# X60. A guest that powers off while libvirtd is down is restarted at its host's death

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_is_one_that_powered_off_while_libvirtd_was_down` in `tests/libvirt/comeback_stories.py`
- **Found by:** reading the code

## How it showed

By reading: such a guest stayed listed, and was booted when its host died.

## Cause

libvirt runs QEMU with `-no-shutdown`, and ends it when it hears that the guest has powered off. Until then QEMU has the lease, and the lease its definition.

## Fix

The hook leaves one process on each host. While libvirtd is down, it withdraws the definition of a guest whose processors QEMU has parked for 2 s.
It sees that in `/proc`. QEMU's monitor would be more exact, but takes one client, and libvirtd kills a guest to which it cannot connect again.

## Cost

An emulated guest that takes no interrupt for 2 s looks the same, and has no definition until libvirtd is back.
