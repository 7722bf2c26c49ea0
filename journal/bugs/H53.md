# H53. Beside 0.2.0, a stray's drains can still count for a blind claimant

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py`
- **Found by:** the work on H44

## How it showed

In [H44](H44.md)'s story, Y's ID is used again, and the board is then rewritten as 0.2.0 does it. A daemon that restarts then is granted Y's lease while B holds its write, with about one seed in five.

## Cause

Once a majority shows Y's successor, a reader no longer keeps Y, so nothing tells it that the notice should have had a flag. A daemon of 0.2.0 believes the united drains in any case, and that release cannot be changed.

## Fix

That of [H57](H57.md): the successor marks the filter that it inherits, and readers then believe none of the board's drains for it. Like [H15](H15.md)'s, it protects only readers of this release, and the successor must run it too.

First, readers were made to set the flag for any copy of Y's record that they see, even beside a successor. That was dropped, as 11 of 60 seeds still failed.

## Cost

See H57.

## Since

It needed a peer of 0.2.0, and no such host can use [disk format 3](../disk-format-3.md). So the fix and its story are gone.
