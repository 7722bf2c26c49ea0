# S120. A protected multipath map can stay read-only under its lease

- **Status:** open
- **Rank:** 4
- **Test:** `read_only_map_with_an_offline_path`, `protected_lun_under_its_holder` in `tools/san/protected_devices.py`
- **Found by:** the second story
- **Known issue:** If multipathd has added a path that was already read-only, as after `multipathd del path` and `add path`, and another path is offline at the next grant, a protected map stays read-only under that lease. Its guest cannot write on that host. Bring that path back or delete it, and start the guest again. Logical volumes are not affected.

## How it showed

An idle protected map had one path deleted and added again, and the other set offline. `tenure run --image` was granted it, and its first write was refused.

## Cause

There were two.

- multipathd loads a map read-only when it adds a path that has the flag, and remembers that for every later load. Its source shows that only an array's change of write protection, or a reconfiguration, makes it forget.
- To load a map writable, Linux opens each path anew, and an offline one fails with `ENXIO`.

## What was fixed

The grant has multipathd reconfigure, and then load the map until it is writable. A holder writes such a map now, also after a later load. An offline path alone does no harm.

## What is left

The two together. Tenure could delete the offline path, but nothing would add it again when it came back. To mend the map while it is idle, as soon as udev sees the read-only load, was not tried.
It would not help if the path were offline first, and each load brings another event, so a LUN that its array has write-protected would be mended without end.

## Cost

That grant takes a few seconds longer, and multipathd reads its settings again.
