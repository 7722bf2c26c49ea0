# V42. An outdated definition lets a volume command overwrite another guest's image

- **Status:** open
- **Rank:** 2
- **Test:** `test_an_old_definition_does_not_vouch_for_a_volume_that_is_reused` in `tests/test_libvirt_overwrites.py`
- **Found by:** a tester of the fixes for libvirt
- **Known issue:** Without automatic disk leases, an image with no identity, as on FUSE, is guarded only by its guest's `<lease>`. A host that still defines an earlier guest on it can overwrite it while a new guest runs elsewhere. Turn on automatic disk leases, or undefine the earlier guest everywhere first.

## How it showed

As [T76](T76.md), but the first guest was still defined.

## Cause

The new guest holds nothing that is named by the image, so a command can only take the `<lease>`s of the guests that its host knows.

## Fix

None has been built. Two are left to try.

| Option | Catch |
| --- | --- |
| Refuse every such command without automatic leases | It ends the snapshots and uploads of guests that are shut off, which work today. |
| Each guest shares a lease that is named by the path, and a command takes it exclusively | It touches plugs, unplugs and migrations, and misses a second path. |

## Cost

None yet.
