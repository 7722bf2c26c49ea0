# S900. With a disk voted out, a host that waits to join takes no notice of a restore

- **Status:** fixed
- **Rank:** 1
- **Test:** `Fork.IsNotHiddenFromAHostThatWaitsToJoin` in `tools/sim/stories/following_steps_test.cc`; `Fork.IsSuspectedByAHostThatHasJustJoined` in `tools/sim/stories/following_steps_test.cc`
- **Found by:** A tester, on real daemons, from the lead S420

## How it showed

A was voted out, and the power failed. Y booted on B and C, and lost B. B went back to before the vote, and X joined on A and B and was granted a lease.
X lost B, and the restore was undone. Y got B back, joined 2 s later, and was granted the same lease 33 s before X was reset.

## Cause

While a disk is out, a break of one other disk is no sign of a restore, since no host counts on the disk that is out. Only a host that has been a member throughout knows that.
Y's wait ran on while it had only C.

S420 was the same shortcut just after the join, before the new member has read every door.

## Fix

From its start until that read has ended, a host counts the disk that is out towards each sign: `Disks::could_have_forgotten`. So a break or a loss on B begins its wait again.
A new daemon makes that read too, as the last may not have ended it. The price is that a host which boots during a restart of B waits two renewals for a peer's word.
