# Listing the fleet's guests

## The problem

An operator could list leases, and lost leases, but not guests. Nothing said that a running guest would stay down if its host died, but one line in that host's syslog.
Wills had been the largest source of bugs, so a list should add no rule to them.

## Options

| Option | Why not |
| --- | --- |
| Join a full status with the lost leases | Areas have no memory, priority or definition. `status --json` of 60,000 leases takes 147 MiB, and a libvirt guest has three or four. |
| Read the wills in the command line, as `dump` does | It needs the right to read the disks, and a second copy of the rules for which copy counts. |
| Read live wills through `Estates`, as it reads dead ones | Grants search all that it knows, so a look would have changed what they read. |
| Have each host publish a summary of its guests | A new sector and a new write, to keep in step with the will. |
| **A `Census` that reads each live will once, and keeps nothing** | Chosen. The guests that are down come from the list of lost leases, unchanged but for its open rescues. |

The only new thing on the disks is a guest's *caveat*, a sentence in its will's index. It rides on the write that withdraws or publishes the definition, and a mark goes without it if room is short.

## What a will does not say

- **Paused or ended.** Both leave an item that is not listed, and a release often writes no new index. So the list looks those few up in the areas, and keeps the ones on offer.
- **When its host died.** The last renewal of its ID tells that, until the ID is used again. An heir could record it, but that is one more thing to inherit. The list gives a least time, with a `+`.
- **Whether the guest works.** `running` means that it holds its lease. While its host is silent, the list says that instead.

## Order of the reads

A rescuer lists the guest in its own will, and then writes the receipt. A list that reads live wills first can miss both. So it reads the estates first, and takes each host for live that was so before that.
Reading again until no verdict has come was not built: through a mass death it might never end.

## Load

Every host is scraped, so `tenure_guests` counts only the host's own guests, from memory. That leaves other hosts' room out of the metric.
`top` and `serve` rest in proportion to the fleet, and so need no cache in the daemon, which would have held 25 MiB for 60,000 guests.

Past 2,000 lost leases, the count of guests that are down went by the estates' counts of definitions. With none of those it said 0, though a libvirt guest with no definition might be among them.
A status now makes the list in that case. A scrape makes it with a chance of 2,000 in that many, which keeps the fleet's load as it was, and otherwise leaves the metric out.

## The terminal

ncurses is in Debian 12 and 13. FTXUI, which would have done the layout, is not in 12. The layout is a function from a look and a size to lines, so it is tested at every size without a terminal.
In tmux at 80 columns, the first version cut off the one column that mattered, the reason. A narrow screen now leaves out the memory and the priority.

## Measured

`scripts/guests looks`, with three arrays of 0.5 ms, on one machine of 32 cores that other work kept full. Each is the median of five runs.

| Seconds, and MiB | 5 hosts, 375 guests | 60 hosts, 4,500 | 100 hosts, 60,000 |
| --- | --- | --- | --- |
| `guests` | 0.03, 13 | 0.08, 17 | 0.66, 80 |
| `guests --json` | 0.03, 13 | 0.11, 17 | 0.88, 89 |
| `status` | 0.03, 12 | 0.06, 16 | 0.02, 14 |
| `status --json` | 0.03, 12 | 0.09, 20 | 0.80, 147 |
| `who` | 0.02, 12 | 0.02, 12 | 0.02, 14 |
| `lost`, with none | 0.02, 12 | 0.02, 12 | 0.02, 13 |

The last two columns are from before the forecast of room, at a load of up to 85. With it, and at a load of over 200, the last had 1.11 s for `guests`, and 1.54 s for its JSON (worst 1.90 s). No renewal was late in any run.
A list of 60,000 read 2.8 MiB in 144 requests. A libvirt guest with three more leases takes 140 bytes of an index, so 800 such hosts would be 8 MiB, and 0.2 s to decode.

At 800 hosts and 60,000 guests, on a machine of its own, `guests` took 0.52 s (worst 0.58) and 81 MiB, and its JSON 0.73 s (0.82) and 90 MiB. `status` took 0.03 s, its JSON 0.81 s and 148 MiB, `who` 0.02 s and `lost` 0.01 s.
The daemon never woke over 0.1 s late. Each of 39 lists during the failover of 40 hosts had every guest once.

| Change | Gain |
| --- | --- |
| Keeping the guests in a map as the wills come in | The daemon sorted them in one turn, for 0.12 to 0.15 s. It still takes 0.14 s in one turn, to encode and free 60,000. |
| Turning each lease of `status --json` into text by itself | At 300,000 leases from a stand-in daemon, 895 MiB and 4.7 to 5.5 s became 509 MiB and 3.8 to 4.3 s. It was the worst of all these commands. `/v1/leases` and `/v1/lost` do the same. |
| Reserving room in each JSON object | None that showed. Dropped. |

At 2,000 hosts and 150,000 guests from the stand-in, `guests` takes 1.2 s of processor time and 222 MiB. It holds the reply, its parsed form and its rows at once.
