# S120. A protected multipath map can stay read-only under its lease

- **Status:** open
- **Rank:** 4
- **Test:** `protected_lun_under_its_holder` in `tools/san/protected_devices.py`
- **Found by:** that story
- **Known issue:** If multipathd adds a path that is already read-only, as after `multipathd del path` and `add path`, a protected map can stay read-only under its lease, and its guest cannot write on that host. Take the map out of `protected_devices`, and restart multipathd. Logical volumes are not affected.

## How it showed

An idle protected map had one path deleted and added again, and the other set offline. `tenure run --image` was granted it, and its first write was refused. An earlier run with no offline path also failed, for want of the map's link.

## Cause

multipathd loads a map read-only when it adds a path that has the flag. The grant clears the flags and has it load the map again, but the map was still read-only. Either multipathd 0.9.4 remembers its choice, or the offline path, whose flag cannot be cleared, decided it. That was not traced.

## What is left to try

`multipathd reconfigure` in place of the reload, or leaving the paths writable. The story's later steps, in which paths and daemons restart under a holder, have never been reached.
