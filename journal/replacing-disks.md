# Replacing disks, and finding them

To move a disk to a new address, an operator edited `tenure.toml` on every host and reloaded each: 800 edits, during which every host that had not had its turn was a disk short.
A host that was off kept the old file. The same would have held for each disk that is added. The rules are in [the safety argument](../docs/dev/safety.md#replacing-a-disk).

## Where the addresses go

| Place | Why not |
| --- | --- |
| In the step | Pulses repeat the step, and are full. Five addresses take up to 1,275 bytes. |
| In the header | It has room for one, and a late write of a header is dangerous. |
| In the porch | It lies in the first MiB, which other programs overwrite, and `format` takes a stranger there for data. |
| **Eight sectors from the end of the scratch** | Chosen. No other sector moves, so the disks of 0.4.1 have the room. That release writes probes there, but is shut out before any address is written. |

They are only hints. A wrong one fails the check of the header that every disk gets anyway, so the book needs no rounds, no acknowledgements and no model.

## How a daemon moves

| Option | Why not |
| --- | --- |
| It reloads itself | The code was there. But a reload grants nothing for up to two renewals, and 800 at once would do so for a fence time if a host were dead. It would also run whatever program and settings had been installed since. |
| The node is handed a new `Disk` | Each part that keeps a reference to a link or a disk would have to hear of it. |
| **One `Disk` for each place, which can lead elsewhere** | Chosen. The protocol already copes with an address that comes to lead to another LUN, and a move looks just like that. |

Six parts of the daemon had their own copy of the list: the queue count, the check of sessions, the finder of images, the two waits for late writes, and the read-only flags. They now share one.

A host reads the book only as it starts, and while the marks name a newer disk than it has used. So a cluster with a dead array, or with none replaced, reads nothing more.

## What a place means for drains

A lease names places, and a takeover drains whichever array has that place now. Images that stay on the old array are then covered by nothing.

- Keeping the old LUN only to drain it would need a sixth place in every entry, notice and pulse, and the old disk would have to stay mapped for good.
- So the replacement is refused while any lease may write there, unless the operator says `--vacated`. A repair can sometimes prove that its new LUN is on the same array. A new address never can, and the first draft took a blank old address for that proof.

To move images from one array to another with both covered throughout, add two disks, move the images, and remove two.

## Who finishes

The first plan had a date, and lapsed after ten minutes. That left the cluster on two disks after a longer power loss. With no date, a plan whose host had died before its first step could have run months later.
Now the plan is written just after the first step, and lives only while that step is the newest or the old disk is kept out.

A host with an old list first followed any one disk. But a retired LUN that has gone to another cluster would lead it into that cluster, with the same images. So one disk is enough only for a host that has been in that cluster.

## What was left out

- **Asking every host to reach the new disk before the old one is retired.** A LUN that was presented to one host only is found out too late, and leaves the others on two disks until it is presented, or replaced with the old one. None is left without a majority. The question needs a field in the pulse.
- **Sparing the new disk its fence time as stale.** All that counts is on both other disks by then, so it may well be safe, and would save 38 s. Dead hosts' records and wills were not modelled for that.
- **Filling the new disk before the vote.** That would shorten the time on two disks, but a host that takes over could not tell how far it had got.

## What it takes

40 real hosts with 6,000 leases and 200 acquires a second, on a machine that was busy with other work. Each is one run. No host was reset, and no request failed.

| Change | Seconds | p99 of an answer |
| --- | --: | --: |
| Replace a disk, three times | 70, 70, 70 | 74 ms |
| Three disks to five, and back | 54, 10 | 30 ms |
| Reload every host from 0.4.1, ten a second, and raise the level | 4, 5 | 1,053 ms |

A later run did all five changes in a row, in 52, 10, 71, 70 and 68 s, with a p99 of 59 ms and no reset. But answers took up to 2.5 s for a moment in the third replacement, and **one of 120,000 requests was refused** as the new disk
was voted in, because a last holder's writes had yet to drain there. The machine had just begun several other jobs. That was not traced.

A soak of 16 hosts and two rounds, with `--changes`, failed its check of memory: daemons went from 3.0 to 4.4 MiB in the first round, and to 4.7 MiB in the second. It is too short to tell a leak from buffers for two more disks.

At 800 real hosts with 120,000 leases and 200 acquires a second, each row ran once on a virtual machine of 32 cores. No host was reset, and no request failed.

| Row | Seconds | p99 of a grant | Verdict |
| --- | --- | --: | --- |
| `new-disks`, without the fix of S180 | 73 to five, 36 to three, and 111, 111 and 110 to replace each | 32 ms | Met |
| `replace`, with it | 134, 112 and 114 | 110 ms | **Missed** |
| `upgrade` from 0.4.1, with it | 12 to raise the level | 77 ms, and 956 ms for refusals | Met |

More than half of a replacement is the new disk's fence time as stale. **At 40 hosts the upgrade misses its aim of 100 ms.** A daemon that has reloaded grants nothing for up to two renewals, and each host does so once.
That is about 1% of the requests in a run of two minutes, so 800 hosts met it narrowly. It is the price of counting a restart as a sign of a restore, so it was left.

An opening of a block device that hangs keeps a thread. A host whose new LUN is mapped but hangs tries again every 8 s, and so gathers threads until that ends.

## The older commands are not steps

The aim was to make `disk repair`, `disk gone`, `--add-disks` and `timers set` steps, and delete about 770 lines. None of that was done, as each would have narrowed a promise.

| Command | What a step cannot do | So this stays |
| --- | --- | --- |
| `disk repair` | Run beside a host of 0.4.1, or under `quick`. Save a host that has no majority until the repair ([R242](bugs/R242.md)), which would hold up the round. | Admission. Replacements and new disks use it too: a step travels in pulses, so a host can adopt "all vote" before it has read that its disk is retired. |
| The same, without `--vacated` | Show that every host finds a blank LUN at the old address. | The summons. It could go if `--vacated` were always demanded, which would break the documented command. |
| `disk gone` | Show that no host gets an answer at that address. An acknowledgement says nothing of that. | The canvass |
| `maintain --add-disks` | Run with no host, and so with no leader. | Its copy. `disk add` now does the same with guests running, so it can go once its users have had a release's notice. |
| `timers set` | Run beside 0.4.1, which has the same rounds. | The retimer |

Once 0.4.1 need not be a peer, the first thing to try is a step that carries the sum of the copy numbers. Admission could then go.
