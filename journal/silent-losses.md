# Disks that forget in silence, snapshots, and unreadable sectors

The Minority assumption says that a disk which loses acknowledged writes breaks its connections. Two faults break it: a
rollback behind a live connection, and a host that is shown snapshots. Neither can be closed, as a disk that lies reads
exactly like one that never got the write. This is how far each was narrowed. All figures are the simulator's, with three
hosts and default timers, from the scenarios in `tools/sim/stories/silent_losses_test.cc` run over more seeds.

## A grant on two disks, one of which loses it

The holder reaches only disks 0 and 1. Disk 0 loses its last 2 s, and a rival reads 0 and 2, though 1 would answer.

Reading every disk in every ballot would cost half as many reads again. Asking the third whenever two disagree would slow
healthy ballots, as two disks disagree about every write in flight. So a host that has lost a disk rewrites its record
with a flag. A ballot that finds no agreeing majority for a flagged record reads it from every disk that answers within 50 ms.

| The holder lost disk 2 this long before the writes that disk 0 lost | Double grants in 240 runs, before | After |
| --- | --- | --- |
| 0 s | 93 | 93 |
| 2 s | 85 | 85 |
| 4 s | 81 | 21 |
| 6 s | 75 | 1 |
| 10 s | 84 | 1 |
| 20 s | 78 | 0 |

The first rows remain because a host needs 3 s of silence to call a disk lost, and the rollback takes the flag too.

| 20 hosts, p50 of 1,000 acquires | Before | After |
| --- | --- | --- |
| Healthy | 1.29 ms | 1.29 ms |
| One array paused | 1.32 ms | 1.32 ms |
| One other host cut off from one disk | 1.29 ms | 1.90 ms |

Nothing cheap narrows the first rows further. The rival reads two disks that agree, and neither has any trace of the grant or the flag.

| Idea | Why not |
| --- | --- |
| Read every prompt disk in each ballot | It closes them, for half as many reads again in every healthy acquire, which is over its target already. |
| Set the flag as soon as a write to the third disk is late | An idle holder's first such write is the grant itself, and the rollback takes both. |
| Hold the grant until the flag is some seconds old | Every host would stall when an array pauses, where the target is 100 ms. A longer rollback still wins. |
| Have the holder read back sooner | Its lease is granted already, and the rival can come first. It also adds reads just when an array is away. |

## A verdict after a nap

A host waits for a live host's ID, sleeps for 50 s, and wakes as disk 0 goes back to what it last saw. Hearing every disk
when two disagree was meant to close that. It had two holes.

- The sleeper had a request in flight to the disk with the truth. On waking it took that disk to have been silent for 50 s,
  and did not wait for it: 2 of 12 runs gave the ID two holders. A channel now leaves its own host's freeze out of a disk's silence.
- Disk 0 can go back to just where disk 2 stopped, so that they agree: 40 of 120 runs. The read that proves an expiry now
  hears every prompt disk, which left 0 of 120. That read comes 6 s before the verdict, so failover is no slower.

## A host on snapshots

A host that boots on old snapshots sees its peers' pulses missing, and never joins. We took that for the whole case. But a
host that joins on fresh ones, or is moved to them while it runs, writes pulses too. Its peers then saw *their* disks as
unshared, and none of the three could acquire. Switching the stray off did not help, as they would give no verdict across a split.

The evidence is symmetric, so numbers break the tie: a host that most hosts contradict disowns the disk, and says so once its
record is on the disks that it shares. Peers could not simply ignore a lone witness, as it might still be granting.

Having the stray stop renewing would be simplest, and would reset its guests for a mapping mistake. It renews instead on all
of the disks that it shares, and a verdict on it must hear one of those. So it is reset only if it loses one of them too.

## Unreadable sectors

One sector that gave errors failed every read of the table on its disk. With another array down, nothing could be granted.
A failing read is now halved until the sector is found, and later reads go round it and show it with a bad checksum. So all
that handles bad checksums, mending included, handles these too.

A sector that was wrongly taken for unreadable could let a comparison of the disks pass without it. So it must fail three times
while a read that is sent with it succeeds. Rewriting a host's own sectors after any failed read would have been less code, but
does nothing for a free ID's record, which nobody may write.

A door may be rewritten only by its ID's holder. Its writes end before the next epoch is claimed. Any other host's could land two epochs later and
reopen the door, which Spin shows as `only_owners_mend`. So a free ID's doors and record wait for a holder, and a joiner takes such an ID first.

## What remains

- A rollback within about 6 s of the holder's losing its other disk, or while the disk with the truth is slow or away.
- A snapshot that is less than two renewals old. Its host can take a lease that its peers take too.
- A host that reaches only snapshots, or loses its shared disks before it has disowned the rest.
