# H44. A daemon of 0.2.0 passes a stray's drains off as a blind claimant's

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py`
- **Found by:** the work on H32

## How it showed

In [H32](H32.md)'s story, the board is merged and written as 0.2.0 does it when A returns. Hosts of this release then granted Y's lease while B held its write, in all 12 runs.

## Cause

That daemon unites the drains of both verdicts under Y's `highest`, and drops the flag. Readers took any drains that came with that `highest`.

## Fix

They take only drains that come with the flag too. A reader that sees the tagged record which a notice names, and no successor, sets the flag, drops the notice's other drains, and drains again.

## Cost

If a daemon of 0.2.0 has judged a blind claimant, or rewritten its notice, the drain checks may be made again. Until then that host's leases wait for them. [H53](H53.md) is the same once the ID is used again.

## Since

It needed a peer of 0.2.0, and no such host can use [disk format 3](../disk-format-3.md). So the fix and its story are gone.
