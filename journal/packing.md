# Packing lost guests, and forecasting a loss

## The problem

No host knew what room another had. [Keeping room](room-for-lost-guests.md) for larger guests helped, but each guest still tried the hosts in an order of its own, and a race decided the rest.
Of 100 random fleets in which first fit by size only just held a dead host's guests, 77 lost some. And since a race has no one outcome, nothing could say beforehand what a rack's loss would leave down.

## The design

Each `tenure-ha` has its daemon keep its memory and labels in the index of its will, which has its guests already. After a death, a team of survivors read each other's wills, and each runs the same function on them.
That puts one host at the head of each guest's line. The lines stay, for whatever goes wrong. `tenure capacity` runs the same function on the same wills.

| Part | Why |
| --- | --- |
| A team has at most about 64 hosts. | Its reads are the square of its size: 4,096, where all of 800 would need 640,000. |
| In a large fleet each dead host has its own team, and no host is in two. | No host lists 6,000 guests after 40 deaths, and no room is counted twice. |
| The wills of silent hosts are packed too. | A death that comes up to half a fence time later finds its room kept, and nobody waits for its verdict. |
| A host claims its whole share at once, and keeps that room from any other guest. | Then hosts can take a slow one's guests, and spoil no fit. |
| A forecast counts a leftover as back only if its rivals could not fill every host that suits it. | That holds for any outcome of the race, and for a 0.4.1 host's part in it. |

## Options that were not built

| Option | Why not |
| --- | --- |
| Keep the race, and replay it for a forecast | One replay is one outcome, so a forecast could be wrong in the unsafe direction. And no order of turns gives first fit's result: 6, 5 and 5 fit hosts of 6 and 10 only if the 6 asks the smaller first. |
| Publish room as the value of a lease | A host that holds a lease cannot leave, and is reset when it loses the disks. |
| Publish it in the will's head, which all could read at once | Long host names leave that sector no room for labels or groups. |
| Have a team read the whole fleet when it has leftovers | One guest with a rare label would cost 51,000 reads at 800 hosts, and delay all the others. It would gain only the fits in the last two rows below. |

## What each part gains

These are the 100 fleets of `Placement.AllComeBackIfFirstFitHasRoomForAll`, with real services in simulated time.

| | Fleets that lost a guest |
| --- | --: |
| As built, with up to 64 survivors | 0 |
| With no packing | 77 |
| With only an even spread, by priority | 82 |
| With all but first fit | 10 |
| As built, with 100 survivors | 14 |
| As built, with 300 survivors | 27 |

In every row, room was added at random only until first fit held the guests, so these are the tightest fits that there are.

## What failed

- **Going by the count of leases in a dead host's last pulse.** Only hosts with a count above 0 were packed for. The forecast was wrong in 7 of the first 24 fleets of real processes. In the two that I traced, a host had died
  before any pulse counted its guests, and all seven are right since the fix. The simulated fleet always gave a count of 1. A small fleet now packs for every silent host.
- **Reading the wills unchecked in a team, but checked for a forecast.** They differ on guests that were stopped: see [S521](bugs/S521.md). None of my fleets had stopped one.
- **A head start of 8 s for a share, if the fit was tight.** I took it that a host which took a slow one's guest would spoil the fit. With a host that was 6 s slow, none of the 100 fleets needed it. It only delayed the guests of a host that hung, and is gone.
- **Trusting offers that had just changed.** Older tests cut every host's memory at the moment of a death. Hosts then read different offers, and lesser guests took the room. A host whose own room has just fallen by an eighth now makes no packing.
- **Keeping room for a share that this host could not start.** The random faults found a guest that stayed lost beside such room.

## What it costs

| | Before | After |
| --- | --: | --: |
| 10 of 200 simulated hosts die: requests to wills and their heads, for each guest | 2.9 | 5.0 |
| The last of their 1,500 guests runs, s after the death | 40 | 40 |
| 200 lose power: the last of 15,000 runs, s from the boot | 77 | 77 |

A host writes its will once more when its service starts or ends, and when what is available moves its room by a hundredth.

A forecast's processor time is for 75 guests a host, of which some have needs and groups, with 0 to 200 GiB to spare on each. Tight fleets are the slow ones.

| Hosts | Each host, s | Each rack of 20, s |
| --: | --: | --: |
| 800 | 0.07 to 0.31 | 0.05 to 0.31 |
| 2,000 | 0.20 to 0.67 | 0.15 to 0.97 |

## Whether forecasts are right

| Fleets | Exact | Fewer stayed down than foreseen | One stayed down unforeseen |
| --- | --: | --: | --: |
| Real processes: 3 to 8 hosts (`scripts/guests capacity`, seeds 1 to 200) | 200 | 0 | 0 |
| Real services in simulated time: 2 to 64 hosts | 2,001 | 0 | 0 |
| The same, with 70 to 200 hosts | 162 | 39 | 0 |

Most of those fleets are tight enough to lose a guest. The simulated runs were made before [S521](bugs/S521.md), with no stopped guests. The real ones are from after its fix, and have them.

## At 800 real hosts

The question was whether the teams' reads of wills delay a restart when 60,000 guests are listed. These are single runs on a virtual machine of 32 cores that ran nothing else.
The earlier figures were from a busy machine, so the gains cannot be put down to the packing.

| | Earlier | Now |
| --- | --: | --: |
| One host with 150 guests dies: s past the failover time | 1.3 | 1.23 |
| 40 such hosts die | 5.1 | 3.61 |
| All lose power: s from the first start | | 33.25 |
| `tenure capacity`: s, and MiB | | 0.31 to 0.44, and 81 to 84 |

It has not been run with 2,000 real hosts.
