# W10. On NFS, a renamed disk is not noticed at the next request

- **Status:** fixed
- **Rank:** 2
- **Test:** `rename_on_nfs` in `tools/san/hidden_outages.py`
- **Found by:** the review of release 0.2.0

## How it showed

A copy was renamed over a disk on the server. The old file took acknowledged writes for 30 s more, so hosts could count different files as one disk.

## Cause

The daemon looks the path up after each request, but NFS answers from its cache of the folder for up to a minute.

## Fix

Before that lookup, the daemon asks the server whether each folder of the path that is on NFS has changed.

In the review's story, which fails on 0.2.0, the old file now takes no write after the rename. It needs a real NFS server, so only `scripts/test-san` shows this.

## Cost

One more round trip in each request, for every folder of the path that is on NFS.
