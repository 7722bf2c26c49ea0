# S163. Most disks are restored while a rival's daemon restarts, and it does not wait for the holder

- **Status:** fixed
- **Rank:** 2
- **Test:** `UnseenRestores.DuringAQuickRestartGiveNoSecondHolder`, `UnseenRestores.OfTwoDisksInTurnHideNoRenewal` in `tools/sim/stories/unseen_restores_test.cc`
- **Found by:** a search for the rest of [Q1](Q1.md)'s kind

## How it showed

In the simulator, the rival's daemon is down for 2 s. Meanwhile the holder is granted a lease and is cut off, and all three disks go back to just before that. The new daemon is granted the lease at once. That breaks the Minority assumption.

## Cause

With several disks, a restart that took under two renewals and 3 s was no sign of a restore. The copies have the rival's last pulse, so it finds no loss either. Release 0.4.1 has the same exception.

There was one more. A disk that had been audited no longer counted as having broken, and an audit reads no pulses. So two disks that were restored 0.3 s apart lost the last pulse of a holder that lacked the third, and its verdict came early.

## Fix

A resumed daemon's first connections count as breaks. And a break goes on counting for two renewals and 3 s. A later restore to before the first has also lost the judge's own pulses, so while a disk is caught, breaks count for a fence time.

Two cheaper rules were thought through, and not built:

- A planned reload could keep a connection open across the exec, and see that it has not broken. That helps only NBD, and no crash.
- A restart could be no sign if it is shorter than a renewal. But an array can go back in a moment, which is how [Q1](Q1.md) came about.

## Cost

A restarted daemon grants nothing until a peer that votes has renewed twice, which takes 1 to 2 s. If every daemon restarts within those seconds beside a dead host, all grants wait for a fence time.
That is forced: the hosts read the same as if the dead one had renewed while they were down, and the disks had then been restored. Reloads that are a few seconds apart delay no failover.
