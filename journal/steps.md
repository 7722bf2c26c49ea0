# Leading steps

[Following steps](following-steps.md) has the problem, and what members and joiners do. This is the leader's part, whose rules are in
[the safety argument](../docs/dev/safety.md#the-leader), and the choice of a default.

## What the model found

The first design had a randomised model of hosts, majorities and one generation. It left out doors, offers, shares, wills and drains, and had the
leader "carry what the dead left" with no word on how. `model/steps.pml` adds those. The first four holes were found on paper while writing it, and
Spin then showed each. Spin found the fifth.

| Hole | Rule that mends it |
| --- | --- |
| A dead host's record is on A and B, and only its notice is carried. B forgets. An audit of B and C ends the hiding of that record, so its offer is taken twice and nobody drains for it. | An audit that does without a disk leaves such records hidden, as a voucher does. |
| The record is on B and C, and the area on A and B. B forgets. "No disk has a newer copy" then reads as a torn write, and the taken offer is lost. | For a dead host's area, every disk still means every array. |
| The leader is blind, which is the usual case: A is down and B has restarted. A holder may show on A alone. Later hosts audit B and C and think themselves sighted. They grant on A with no drain, and join under an epoch that A shows as over. | The step says that it is blind, and so is each audit under it. That takes no wait. |
| A claimant wins on A and B after the leader's census. B forgets, and another wins the same epoch on B and C. The design had the first read the step after its first record, by when both write one ID's sectors. | It reads the step after its win, and before any record. The census reads doors. |
| A will is on A and B, and B has forgotten it before the vote. The leader trusts B by an audit, which reads no wills, and copies from B and C. | The carry waits until a sweep has made each loss good. |

Shares needed no rule of their own. A live reader's entry is in its record and area, and a dead one is a hidden record like any other.

The first model followed the area and the will together, with each disk's copy of the step and of the acknowledgement. It had not ended at 25 million
states. Following one or the other, with the step as "some" or "a majority", takes 0.9 million and 5 s. It does not cover the order of two leaders' numbers,
five disks, or a second loss, which are left to the seeds.

The seeds are weak on the carry. Without it, 250 of them still pass, though in 65 a disk forgets while another is out, and some aim that at a dead host. A verdict posts
the dead host's generation too, and hosts mend the board. So only the model and `Votes.ADeadHostsWill...` show that it is needed.

## How to carry

| Option | Why not |
| --- | --- |
| Copy each dead host's record and area | A late copy could land on its heir's. |
| Claim each dead ID, and inherit as an heir does | After a power loss that is hundreds of claims, and each ID is then out of use for a fence time. |
| Wait until no offer is open | A large fleet always has one. |
| **Post the notices that an audit posts** | Chosen. The code was there. It costs something only if B then loses the record: all leases drain for that ID, and offers that it may have taken wait for A. |

Wills had to be copied too. Left alone, their readers would need all three disks, or a connection a fence time old, so a failover after B's restart would still wait.

## Smaller choices

- **The lease is the repair's.** The design named a new one. But a repair must not overlap a vote, and release 0.4.1 knows only `tenure: disk repair`. With two leases, one side would have had to take both.
- **A step has no direction.** Whoever finds a disk on standby asks whether it is fit to return, and otherwise votes it out. So the only goal that must outlive a leader is "keep it out".
- **A disk is kept out if it was in use both when the command began and when it ends.** The first alone keeps out an array that died a second before, as the pulses had yet to tell. The second alone kept out one that came back in mid-vote.
- **A host that cannot adopt a step is given a fence time.** I first allowed 10 renewals. But at 1,100 hosts the last one hears of a step only after 9 s.
- **A disk returns only once it works for every host.** So one host with a broken path leaves the whole fleet a disk short until somebody runs `tenure disk add`. Returning sooner would strand nobody, and is worth trying.

## What it takes

| | Vote out | Back in, from the array's return |
| --- | --: | --: |
| 10 simulated hosts, a tenth of them dead | 11.1 s | 9.0 s |
| 200 | 22.9 s | 18.5 s |
| 800 | 26.2 s | 21.0 s |
| 40 real hosts, 3,000 leases and 50 acquires a second | 12.7 s | 10 s |

That is three rounds out and two back, and nearly all of each is the wait for the last host to hear. A claim of an ID that was lost just before holds the first round up for a fence time.

In that lab, disk A died at 50 s, B restarted for half a second at 85 s, and A returned at 110 s. Each column is one run, on a busy machine. No host was reset, and no request failed.

| Wait for a grant, p99 and worst | With no vote | Voted out at 55 s |
| --- | --: | --: |
| From 55 to 85 s | 24 and 39 ms | 27 and 59 ms |
| From 85 to 100 s | 29.9 and 30.1 s | 0.45 and 0.86 s |
| Afterwards | 14.5 and 15.1 s | 37 and 68 ms |

The first such run gained nothing, as the carry took 20 s and B's restart made it begin again. That was [S440](bugs/S440.md), which no simulated host met.

## Voting out with no operator

Each episode ran twice on four simulated hosts: with `vote_out_after = 300`, and without. Disk A was down for 1 to 40 minutes. In four of five, B was down too, for 1 s to 3 minutes, from any moment up to
2 minutes after A's return. Both lengths were drawn evenly on a log scale. One holder died while A was down, and one host asked for a free lease every second.

| 300 episodes | Without | With |
| --- | --: | --: |
| Seconds without grants, where no host was reset | 5,067 | 3,502 |
| Episodes with over 5 s of that | 117 | 95 |
| Failovers over 39.5 s | 16 | 13 |
| Hosts reset | 216 | 216 |

That looked like a free gain, and was too few episodes to show the price. So of 3,000 episodes, I ran the 139 in which A had been down for 5 minutes, and B failed from 60 s before its return to 30 s after.

| Those 139 | Without | With |
| --- | --: | --: |
| Episodes with resets | 4 | 24 |
| Hosts reset | 12 | 70 |

So one episode in 150 resets the fleet only because of the vote, and in none did the vote save a host. It buys about 5 s of grants in each. A needless reset counts for more than speed, so **the default is off**.
Much of the price is forced: hosts cannot switch to A and C unannounced, and cannot announce anything without B.
