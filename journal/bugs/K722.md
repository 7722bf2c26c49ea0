# K722. A release flags only its own node of a protected LUN

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_lease_ends_with_the_whole_family_read_only` in `tests/test_flag_owner.py`
- **Found by:** a tester of 0.5.0

## How it showed

One host offered a partition of a protected LUN. During the drain, a service opened the whole LUN, and overwrote 56 of the taker's 60 writes. It was the same with the levels swapped, or after a grant of another partition.

## Cause

The daemon flagged only the image. The rest of its family waited for `tenure-protect`, which ran after the last search for writers, and spared whoever had come meanwhile. A sibling's grant also cleared the flag, as the permit still stood.

## Fix

The permit becomes a closing before the last search, and `tenure-protect` then flags all that has the image's bytes, whoever has it open. See [the design](../one-owner-of-flags.md). The end of a partition map's lease also searches for writers of its whole device, which its count leaves out.

## Cost

The end of a listed device's lease waits for one run of `tenure-protect`. That of a partition map's walks `/proc`.
