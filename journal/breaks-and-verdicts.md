# Breaks of most connections, and verdicts

## The problem

A host is judged dead by its silence. If most disks break their connections, they may have been restored, and have lost its last renewal.
Release 0.4.1 let verdicts go on after a break of under 5 s, so that arrays which flap could not keep a dead host's leases for good. [Q1](bugs/Q1.md)'s story showed two holders:

| Time | The holder | The judge |
| --- | --- | --- |
| 0 s | Renews, and is cut off | Sees that pulse |
| 20 s | Renews once more | Has yet to look |
| 21.5 s | Is cut off again | Connects again, to disks that have gone back 2.5 s |
| A fence time | Runs on, for 20 s more | Gives the verdict |

## What is forced

Take a host that died at 0 s, and an honest break at 33 s. The judge reads the same as if that host had renewed just before a restore at 33 s.
Such a host sees only a second cut, which it is promised to ride out. So it may run until 69 s, and no rule that keeps that promise can fail over sooner.

## The options

`model/flapping.pml` has each. The times are the simulator's, with the default timers and three hosts.

| Rule | Safe | One break | A break each 3 to 35 s |
| --- | --- | --- | --- |
| A brief break only adds 5 s (release 0.4.1) | No | 43 s | 43 to 47 s |
| Only the first break begins the wait again | No: a second restore hides a second renewal | 73 s | 66 to 73 s |
| A break is ignored if the judge's own last pulse is still there | No: that shows only that nothing older was lost | Not built | Not built |
| A holder's deadline runs at most 5 s past that of a pulse which has stood for 5 s | Its story still failed, and two stalls of 20 s, 2 s apart, reset every host | | |
| **Every break begins the wait again** | Yes | At most 73 s | 39 s after the last |
| A holder doubts disks that have lost its pulse | Yes, in the model | The same | About 77 s, on paper |

### The last rule

To stay hidden through a second break, a holder must renew between two restores. By then it can tell, as the disks lack the pulse that it last counted.
So let such a holder count its next pulse only once that has stood on unbroken connections for longer than a judge is ever blind.
A judge that keeps looking can then ignore each break that comes after the holder would have expired. Honest disks lose no pulse, so no host rides out less on them.

The model finds that safe, and finds verdicts amid breaks. It finds an early verdict if either half is taken away. It was not built, because:

- Each pulse on a new connection would count only after a read-back. That takes a round trip out of the 3 s that end every outage which is ridden out, and up to 2 s on slow arrays. A needless reset is worse than a late failover.
- The judge must read each silent host's ring every few seconds. After 40 deaths at once it polls only eight.
- It does nothing for one break, which is the common case, nor for a host that waits to join.
- It holds only once no host of 0.4.1 runs.

## The choice

Every break counts. That deletes the brief break and the newcomer's exception. The price is [S161](bugs/S161.md): most arrays must break *together*, more often than each 36 s, for it to be more than the forced one.
