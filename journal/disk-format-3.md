# Disk format 3

## The problem

Release 0.3.0 added a dozen fields to format 2 where 0.2.0 would ignore them, so that hosts could be upgraded one at a time. Each defence then needed a second answer for a peer that lacked it.
Eight bugs came of that, and [H42](bugs/H42.md) had no fix. Pulses every second also need a longer ring, which moves every later region.

## The upgrade

| Option | Cost | Verdict |
| --- | --- | --- |
| Stay with format 2 | H42 stays, and each new field needs a hiding place | No |
| Move to a new layout with leases held | In a model it presented an offer twice, and hung after a power loss | No |
| Stop every host, and run `tenure maintain` | About a minute with no guests, once | Chosen |

Maintenance already outlasts every old host and can be killed at any write, so an upgrade is a maintenance with one more step. Each old format is a table of five functions in `src/protocol/admin`, with its own offsets.
The header stays where format 2 has it. So one write takes a sealed disk from 2 to 3, and if it is torn, either copy has the floor.

The 1 MiB reserve of format 2 was never used, and went. That pays for two more pulse slots for 1,024 IDs, so most LUNs need no more room. A larger cluster on LUNs of just the least size gives up one spare ID in 512 beyond those.

The tests use disks that the released programs wrote, with held leases, a verdict, a replaced disk and a tagged record.

## Room for later

| Where | What | So that |
| --- | --- | --- |
| Header | A feature level | A program refuses disks that need more than it knows |
| Marks | A level that only rises | Running hosts can raise it. A claimant reads it after its claim, so either the raiser sees the claim or the claimant sees the level. |
| Pulse | Its host's level | The raiser can tell that every live host has it |
| Marks | 16 spare words, merged to the higher value | Hosts keep what they do not understand |
| Header | A host mends a bad copy from the bytes of the good one | The same |

Nothing raises the level yet, as there is only one. A header that cannot be read at all is still rewritten from its known fields.

## Identities

Files, NBD exports and logical volumes have no WWID, and the lab runs on them. So `format` and `maintain` only warn, and the refusal is the host's, if its watchdog is real: see [L25](bugs/L25.md).
The permission is in the header and not in `tenure.toml`, because one careless host is enough for two writers.

## The wall clock

[H19](bugs/H19.md) and [K8](bugs/K8.md) need generations to rise when no disk remembers them. But the generation clock also dates pulses: a host whose last pulse is a fence time behind it counts as silent,
and is passed over as a witness. And a presenter doubts an offer whose giver's record is that far behind.

| Option | Trouble |
| --- | --- |
| Every generation is at least the wall time | One wrong clock makes a running fleet look silent. And the clock follows the fastest host, so it gains up to 9 hours a year on the date. |
| A second clock, for generations alone | The check of a dead giver's offer compares generations with dates, so its proof would have to change. |
| Leap at every join | With a floor that rises fast enough, each reboot in a running fleet leaps by far more than a fence time. |
| Leap at a join only if no other host runs | Chosen. A running host remembers the generations, and with none, nobody's dates matter. |

| Number | Value | Why |
| --- | --- | --- |
| The floor at a join | The header's, plus 65/64 of the time since the header's date | It is above any host's clock. It counts from the header, as a maintenance steps far past the date. |
| The longest leap | 2<sup>42</sup>, or 51 days | A clock that is centuries ahead costs no more. The 56 bits of a ticket last for over 15,000 such cold starts, and the floor itself stops at the year 2200. |
| A maintenance's step | 2<sup>45</sup>, twice what it was | It covers the same half year of forgotten grants, and four forgotten leaps. |
| A new cluster's floor | 2<sup>50</sup>, plus 4 for each microsecond since 2026 | It is above what formats 1 and 2 reach, gains on every running cluster, and stays under 2<sup>53</sup> for 62 years. |

A first guess was that the date alone could always put a new cluster above a lost one. It cannot: a maintenance may step 2<sup>45</sup> ahead within a minute of the format, and a floor that rose
that fast would fill 64 bits in a year. Hence `format --floor`, with the number from the disk that is left.

Three quarters of the simulator's seeds give every host a wall clock that leaps every 30 s, among dates from 1930 to the end of time.
