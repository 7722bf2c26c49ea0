# T791. Status from the disks calls a held image's path free, and `lost` misses it

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_status_from_the_disks_shows_a_paths_holder`, `test_a_lost_image_is_listed_and_forgotten_by_its_path` in `tests/test_paths_in_commands.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A host held `--image P`. `tenure status P --from-disks` said that it was free. Once that host had died, `tenure lost P` listed nothing.

## Cause

[T624](T624.md)'s look-up was only on the way through the daemon's status.

## Fix

Both commands look the path up, by this host's `tenure.toml`. Status chooses among the image's leases with the daemon's own code.

## Cost

None.
