# Following steps

With one of three arrays down, a restart of a second stopped every grant for a fence time ([P5](bugs/P5.md)), and eleven more open bugs had
the same cause. The dead disk and the restarted one were still a majority, so a write could have been on those alone. The cure is to vote the
dead disk out. This is the members' and joiners' part, whose rules are in [the safety argument](../docs/dev/safety.md#steps).

## One disk at most

The first design let any number of disks leave, a notch at a time. Its majorities meet only while hosts are within a notch, and its model
kept finding ways for a restore to put two hosts further apart. It needed open reads to begin again, joiners that wait for one another, and a
rule for each tool that reads the disks with no ID.

With one disk of three or five off the vote, a majority is still two or three. So every majority under any step is a majority of all the
places, and none of that is needed. A step then only *restricts* where a host counts writes, and only audits and proofs by one of two rely
on it. Standby is safe beside every other step, which gives each host somewhere to go when in doubt.

The price is that five disks cannot yet do without two. Adding disks, and a second removal, will break this invariant. They need the rules
that were left out: `Step::fits` is the one place that refuses them, and `Disks::could_be_a_majority` must then allow for a neighbouring step.

## A vote and a place

275 lines asked about all the disks or a majority. I first meant to change what `is_everything` means. But drains, wills and the areas of
dead hosts need every array, and a use that was overlooked would have been unsafe. So the old names keep their meaning, and some 40 uses
moved to `in_use`, `has_all_in_use` and `could_be_a_majority`. An overlooked use now costs time. One was: see below.

A doubt must go by anybody's majority, and a proof by this host's. On standby the two differ: B and an absent A are no majority here, but may
be one for a host that has yet to promise.

## Where a step is kept

| Place | Has | Why |
| --- | --- | --- |
| The marks | The newest | Every read of the table brings it. A late write can take it back. |
| Each pulse | Its host's, and whether that is acknowledged | Only its host writes it. |
| Each record | One bit | It is full. The bit sends a claimant to the pulses. |
| Each door | Its claimant's | A claimant has no record yet. Without this, each lost claim in a crowd would put the step in doubt for 36 s. |

Sharing the number of the timers' setting would have saved the bit, but any host may propose a setting, with no lease.

## Hosts that never promised

A host can join at the old step after the round, if B is restored while no host runs and it lacks C. The design had others wait to join beside
such a host, which lets one deaf host block every join. Instead they treat the disk as on standby while it may run. Nobody waits, and the
cost is only that of an array that is down. The next leader's first step is standby, which both sides can adopt.

The design also had a member adopt a step only if its leader had run since the member joined. No host can tell that. But only a step that takes
a disk *out* is dangerous, and its leader has always posted standby first. So the member checks that the two have the same term.

A door that is closed on one disk never gets a verdict, and would have held up every round. Claimants are timed from when it was last seen to close.

## What failed

- A claim still waited 5 s after a restart of one of two disks with no WWID. That wait asked for a majority of old connections, where any that meet every majority will do.
- A failover still took up to 73 s, as the dead host's will was read only from old connections. The leader now carries wills, and two disks are sure of one.
- Two stories passed without their rule. They held back writes of the marks, which a drain check lets through.

## Numbers

In the simulator, with the default timers and one of three arrays dead. The first column is from earlier runs of the bugs' own stories.

| Seconds for | Not voted out | Voted out |
| --- | --: | --: |
| A new name after a second array's restart ([P5](bugs/P5.md)) | 37.7 | 0.0 |
| The same, if it is unmapped ([S160](bugs/S160.md)) | Never | 0.0 |
| A failover, with that restart at any time | Up to 73 | 37.7 to 38.1 |
| A failover beside a restart of the only other daemon ([R204](bugs/R204.md)) | 68 | 38.0, and 68 again since a restart counts as a sign of a restore |
| A new name beside a dead host's bad record ([R241](bugs/R241.md)) | 36 | 0.2 |
| A failover with two bad slots ([K116](bugs/K116.md)) | Never | 37.7 |
| `tenure fence` after every daemon restarts ([T700](bugs/T700.md)) | 35 | 6.6 |

| Hosts | A round, in seconds | A grant after a restart | A join |
| --: | --: | --: | --: |
| 20 | 4.6 | 0.00 | 2.3 |
| 200 | 8.5 | 0.00 | 2.3 |
| 800 | 9.2 | 0.00 | 2.8 |
| 1,100, with the cache | 7.7 | 0.01 | 5.6 |

Those fleets were idle, and their arrays had no limit. See below for a busy one.
Most of a round is the time until the last host reads the marks or a peer's pulse. Nothing was done to shorten it.
A cluster that takes no step writes the same bytes as before: the traces of 40 seeds, with every request, were identical.

## A restart under load

On 800 real hosts with 120,000 leases and 200 acquires a second, a restart of a second array stopped all grants for 7 to 8 s after it answered. The aim is 2 s.
No host trusts a majority then, so all audit at once. Each also finds hundreds of hosts that wrote to one disk alone, posts those on the board, and watches them until it can vouch.

| Longest wait after the array answers, in the simulator | 400 hosts, 100 a second, 400 MiB/s | 800 hosts, 200 a second, 800 MiB/s |
| --- | --: | --: |
| Every host watches, to vouch | 4.0 s | 7.3 s |
| Only the first three do. **Built.** | 1.4 s | 3.6 s |
| Only they post, too | 1.2 s | Not run |

Fewer vouchers cannot be unsafe. Fewer posts could be, and the model has none of that, so it was left. **The aim is missed at 800 hosts.**
The audits alone take a second and a half there. To do without them, a ballot would have to count a read of both disks with no audit, as a crowd's joiner does.
