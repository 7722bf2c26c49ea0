# S103. A writer on one path of a multipath LUN does not keep its lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `open_multipath_map` in `tools/san/open_images.py`
- **Found by:** a tester of [the count](../open-count.md)

## How it showed

A service's worker wrote `/dev/sda` while the lease of its map ended, or that of `/dev/sdb`. The image was granted again while it wrote.

## Cause

A map's count leaves out its paths' openers, and one path's search left out the others.

## Fix

After the count and the flag, a multipath map's paths are searched for writers. A path's search takes in the other paths.

## Cost

A walk of `/proc` at the end of a multipath map's lease. A logical volume's needs none.
