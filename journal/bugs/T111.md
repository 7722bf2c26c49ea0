# T111. A snapshot is made of a guest that runs elsewhere on a volume with no known path

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_snapshot_is_refused_if_nothing_shows_where_its_guest_runs` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of libvirt

## How it showed

With automatic leases and a volume of a disk pool, an external snapshot succeeded while the guest ran on another host.

## Cause

The check of [V48](V48.md) could name no lease for such a guest, and an empty list passed.

## Fix

It is refused unless the guest has a `<lease>`.

## Cost

Such a guest needs a `<lease>`, or a `<disk type='block'>`, for a snapshot while it is shut off.
