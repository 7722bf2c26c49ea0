# S800. A drain leaves its guest down if the destination keeps the image for long after a crash

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_drain_boots_its_guest_however_long_the_other_host_keeps_the_image` in `tests/libvirt/planned_stories.py`
- **Found by:** `test_an_interrupted_drain_leaves_the_guest_running_once`, in one run of seven

## How it showed

The destination's libvirtd was killed just after it had taken the leases. The ended QEMU's image stayed `ending` there, and both of the drain's boots were refused. The drain named the guest, and kept its paused copy. The guest never ran twice.

## Cause

It showed only if libvirtd died before it had resumed the guest, and then every time. There were two causes.

- **The rig.** Its hosts share their processes, and each host's file for an image had the same name and inode number. So the destination's daemon took the source's paused QEMU for a writer of its own image, and waited for it. The drain keeps that copy until the boot has succeeded.
- **The drain.** It counted each refused boot against that host, and gave up after two minutes. On real hosts, a stalled device or a backup job can keep an image for longer.

## Fix

Each host of the rig has its own inode numbers. Since [K732](K732.md), `tenure-ha` makes that start, and tries until it succeeds. The drain notes the guest's leases before it migrates. While one of them is `ending` or `draining` under one grant, it waits, for up to `--timeout`. Nobody else can start the guest on that image meanwhile, so neither that time nor those refusals count.
