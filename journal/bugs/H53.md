# H53. Beside 0.2.0, a stray's drains can still count for a blind claimant

- **Status:** open
- **Rank:** 2
- **Test:** `SucceededClaimants.AreDrainedBesideTheLastRelease` in `tools/sim/open_bugs/united_drains_test.cc`
- **Found by:** the work on H44
- **Known issue:** While a host runs 0.2.0, a dead holder's write can land after a takeover if one array was restored while a second was down and no host ran, and an array then holds that write as the second returns. Restore an array only while the others answer, and finish the upgrade first.

## How it showed

In [H44](H44.md)'s story, Y's ID is used again, and the board is then rewritten as 0.2.0 does it. A daemon that restarts then is granted Y's lease while B holds its write, with about one seed in five.

## Cause

Once a majority shows Y's successor, a reader no longer keeps Y, so nothing tells it that the notice should have had a flag. A daemon of 0.2.0 believes the united drains in any case, and that release cannot be changed.

## Attempts

Readers were made to set the flag for any copy of Y's record that they see, even beside a successor. That was dropped, as 11 of 60 seeds still failed. In the one that was traced, an audit then posted the successor's higher `highest`, which clears the flag.
The successor's record has no field that says whose filter it inherited. To doubt every inherited filter's drains would stop those leases whenever an array is down.

## Cost

None.
