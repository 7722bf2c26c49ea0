# D36. A destination of release 0.2.0 takes an offer that nobody has drained

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py`
- **Found by:** the work on T10

## How it showed

A paused guest's QEMU ended on a source whose array was stalled. 15 s later a host of release 0.2.0 was granted its lease, while the
array was still stalled. A write that had failed at the source could then land among the destination's.

## Cause

Since T10 such a source leaves the drain check to the destination. Release 0.2.0 makes none.

## Fix

Nothing tells the source which host will take the offer. So it reads every live host's pulses after QEMU has ended, and opens an
offer that it has not drained only if all are of a later release. Otherwise it goes on trying to drain, and releases after 25 s.

## Cost

Until the last host has been upgraded, T10 is back: a guest that migrates paused or is saved during a stall of over 25 s cannot resume.
A daemon's first pulse passes for an old one, so that also holds until each daemon's second renewal.

## Since

It needed a peer of 0.2.0, and no such host can use [disk format 3](../disk-format-3.md). So the fix and its story are gone.
