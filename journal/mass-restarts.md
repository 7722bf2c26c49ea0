# Restarting many guests

## The problem

At 800 real hosts, 40 deaths took 11.1 s past the failover time, against a target of 6 s. A power loss took 160 s, against 90 s.
A busy machine cannot show why, so `mass_restart_test` runs the real `tenure-ha` on simulated hosts, where processors cost nothing, and counts one array's requests.

## The roofline

A start needs a trial and a receipt, and a copy of its definition unless that is in the rescuer's will. Its ballot, its reads of slots and its versions of the will are shared by a batch.
That is about 4 requests, so 60,000 guests take 5 s of an array's 50,000 IOPS. Eight starts of 1 s at a time take 10 s for 75 guests. With 38 s for the verdict and the drain, the floor is 48 s.

## What was wrong

| Cause | Change |
| --- | --- |
| After a power cut, hosts that got a spare ID saw the first estates before the others had joined, and took their guests. One of 200 real hosts took 147. | Silent hosts count towards an outage, and turns begin only after 10 s. The most on one host fell to 95. |
| Each view drew every estate's crew, which is the square of the hosts on each. | Only a crew's members draw it. |
| A host with an old view counted the dead, and could miss that it was in a crew. | It drops them from its view. |
| Each rescue read its own slots, twice, and each list and count read the board. | Rescues share a read. A host that watches goes by the verdicts that it has heard. |
| Each settling wrote two versions of the will, and held up the next start. | Those within 100 ms share them, and hold up nothing. Neighbouring sectors are one write. |

These were made together, so the figures below cannot be put down to one of them. Each is one simulated run, and other parts of the protocol changed between them.

| | Before | After | After, with ballots by the cache |
| --- | --: | --: | --: |
| 40 of 800 die: the last runs, s past the failover time | 7.4 | 5 to 6 | 5 to 6 |
| Requests to wills and summaries, for each guest | 21.1 | 15.8 | 17.5 |
| 200 lose power: the last runs, s from the boot | 60 | 53 | 54 |
| Requests to wills and summaries, for each guest | 22.6 | 5.0 | 6.9 |

The first power loss gave each boot a new name, by mistake, so no guest had a home. It overstates the gain.
On 200 real hosts, on a machine with two to three times more work than cores, a power loss took 102 s before and 97 s after. **800 real hosts have not been timed since.**

## What is left

- Each host reads the head of each dead host's will, and one status for its view. For the fleet, both grow with the square of the hosts: on paper, 4 s of each array apiece when 2,000 lose power.
- Half the starts' requests after 40 deaths are not shared, since each host takes about eight guests from several estates.

## What wills cost a plain lease

One that is released within 20 ms costs no request. One that is held longer costs three writes and a fourth at its release, which a host's leases share.
In a simulated cold start of 30,000 leases on 200 hosts, wills were at most 5% of the requests, and 1.5% of the sectors. They do not explain [the slower cold start](results/dense.md), unless by their processor time.

## Smaller wills

Not taken. On paper, a libvirt guest with three more leases needs about 11 sectors, so 1 MiB holds 140. A host with a full will rescues nothing, and hosts of 150 guests must have room for more.
