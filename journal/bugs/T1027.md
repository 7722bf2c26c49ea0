# T1027. After a block commit, `tenure status --guest` omits the image's leases

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_base_of_a_commit_has_its_guests_name` in `tests/test_libvirt_changes.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, after a snapshot and an active commit. The leases were held, and named no image or guest.

## Cause

The base's shares were taken anew as exclusive leases before those requests had been described.

## Fix

They are described first, for network disks too.

## Cost

None.
