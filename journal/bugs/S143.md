# S143. A file on NFS 4.0 is refused with a remedy that does not help

- **Status:** fixed
- **Rank:** 3
- **Test:** `hidden_writers_on_nfs` in `tools/san/hidden_writers.py`
- **Found by:** the work on [K601](K601.md)

## How it showed

`tenure run --image` of such a file was told to link with this release's library. [W23](W23.md) advised that very version.

## Cause

Linux gives a file's handle only on NFS 3, and from 4.1 on. The refusal knew only of an old library.

## Fix

It names that cause too, and the versions to mount with.

## Cost

None.
