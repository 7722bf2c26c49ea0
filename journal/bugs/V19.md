# V19. With the default settings, no writable disk can be plugged in, snapshotted or copied

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_guest_with_a_lease_can_gain_a_disk_with_libvirts_default_settings` in `tests/libvirt/plug_stories.py`
- **Known issue:** With libvirt's default settings, it refuses to plug in, snapshot or copy a writable disk of a running guest ("no leases specified"). Turn on automatic disk leases, which work beside `<lease>`s.

## How it showed

For a guest with a `<lease>`, each fails with "Read/write, exclusive access, disks were present, but no leases specified".

## Cause

libvirt's driver looks only at the one new image, and refuses before it calls the library.

## Attempts

Only libvirt's own settings can lift that. With `require_lease_for_disks = 0` and a switch of Tenure's own, the plug would work, but the library would be told nothing of the image. It could then refuse neither one that another guest writes, nor one on an array that nothing drains. Automatic leases give it that, and work beside `<lease>`s. A package may not edit libvirt's settings.

## Cost

None.
