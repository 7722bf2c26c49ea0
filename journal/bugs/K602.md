# K602. A guest with `virsh autostart --once` boots on the image that it had left

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_nor_on_any_other_image_until_it_is_forgotten` in `tests/test_libvirt_stale_starts.py`; `test_libvirt_does_not_by_itself_start_it_on_an_image_that_it_has_left` in `tests/libvirt/comeback_stories.py`
- **Found by:** a tester of restarts, who wrote none of the code

## How it showed

Under libvirt 11.3. The guest was defined on one host, and ran on another, where a block copy moved its disk. After a power cut the first host booted it on the old image, and took it off the list.

## Cause

A start counted as an operator's unless `autostart/NAME.xml` existed. libvirt 11.3 keeps a single autostart as `NAME.xml.once`, and so does `auto_shutdown_restore`. `libvirt-guests.service` runs `virsh start` at boot, and leaves no link at all.

## Fix

A start is now unattended unless a client asked for it. The preloaded library knows that of the thread which forks QEMU, so a way that a later release adds is covered too. A client's start is still unattended if the guest has either link, or is in the list of `libvirt-guests`.

A managed save needed nothing: its start is one of those, and its images are compared as well.

Two other rules were weighed, and not built:

| Rule | Why not |
| --- | --- |
| Every start needs the images that the guest had. | A cloud that evacuates a guest attaches its volumes by other paths, and would need `tenure lost --forget` each time. |
| A definition counts as stale if its file is older than the boot. | It rests on the wall clock just after a power cut. |

An operator's own script that runs `virsh start` at boot looks just like the operator. So [A301](A301.md) took the first of those rules after all, and removed this one.

