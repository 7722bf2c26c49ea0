# S163. Most disks are restored while a rival's daemon restarts, and it does not wait for the holder

- **Status:** open
- **Rank:** 2
- **Test:** `UnseenRestores.DuringAQuickRestartGiveNoSecondHolder` in `tools/sim/open_bugs/unseen_restores_test.cc`
- **Found by:** a search for the rest of [Q1](Q1.md)'s kind
- **Known issue:** If most disks are restored under running hosts, to copies that are a few seconds old, a daemon that restarts in those seconds can be granted a held lease. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

In the simulator, the rival's daemon is down for 2 s. Meanwhile the holder is granted a lease and is cut off, and all three disks go back to just before that. The new daemon is granted the lease at once. That breaks the Minority assumption.

## Cause

With several disks, a restart that takes under two renewals and 3 s is no sign of a restore. The copies have the rival's last pulse, so it finds no loss either. Release 0.4.1 has the same exception.

By reading, there is one more. A disk that has been audited no longer counts as having broken. So two disks can be restored in turn, the first by under a renewal, and lose the last pulse of a holder that lacks the third. That has no story yet.

## Fix

Counting a resumed daemon's first connections as breaks takes two lines in `Probation::look_for_a_break`, and the story then passes. Each reload then holds up that host's grants for two renewals. If every daemon reloads beside a dead host, its failover waits a fence time again.

With that, 5 of 160 stories about restarts failed, as they expect no wait. The seeds and the tests on real processes have not been run with it, so it is not yet made.

## Cost

None.
