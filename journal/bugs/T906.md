# T906. A mount on a cordoned host never gets its lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_cordon_does_not_keep_a_mount_from_its_lease` in `tests/alone/test_shared_mounts.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

Another host was granted the mounted device, and `tenure adopt` was refused too.

## Cause

The cordon refused the adoption, though its writer was already there.

## Fix

No cordon refuses the adoption of a mount or a pool, as none did that of a guest.

## Cost

None.
