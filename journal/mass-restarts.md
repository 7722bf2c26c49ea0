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
On 200 real hosts, on a machine with two to three times more work than cores, a power loss took 102 s before and 97 s after.

## At 800 real hosts

The simulator was too kind. Real hosts that are short of processors find their disks slow, and then cut each large read into pieces of 16 KiB and give way to takeovers. A trace of one array's requests, by region and second, showed the rest.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| On slow disks, rescues gave way to the takeover that they were: one request each 3.5 s. | A rescue is a takeover. | 20 simulated hosts on overloaded arrays: from 51, 64 and 69 s after the death to 44, 44 and 45 s |
| After 40 deaths each host was in three crews, and hashes gave one host 28 guests. | Hosts are dealt out to the estates, and guests in runs, whose sectors are neighbours. | With free disks, from 4.2 s to 1.1 s. With one host in ten full, only from 7.7 s to 7.3 s. |
| The loser of a race polled the winner for 30 s: 12,000 reads a second. | It ends as outdated. | Not timed alone |
| After a power loss each host read a status of 2 MiB, and later listed 64 estates. | It starts its own guests with no view, and a host that is back has no crew. | Not timed alone |
| Each host read all heads twice, and each definition by itself. Trials and receipts alternated, so none made one write. | Reads are shared, and slots come from two ends of a run. | Not timed alone |
| Settlings came two at a time, and summaries were 8 GiB. | Both wait longer when there are more. | Not timed alone |
| The lab gave each service and start a session, and so as much processor as all daemons and arrays together. | They get a process group. | Not timed alone |
| Up to 5,000 of the lab's shells slept on the kernel's locks for libc's mapping. | Its start command is one static program. | Not yet run at this size |

Every run, in order. Other work left the lab 8 to 30 of the 32 cores, so they do not compare well.

| | 40 die: s past the failover time | Power loss: s from the boot |
| --- | --: | --: |
| Before | 8.8 | 229 |
| With process groups, and guests dealt one by one | 12.2 | 187 |
| With no view after a power loss, and shared reads | | 150 |
| With runs, and rescues as takeovers | 5.1 | |
| With longer settling | | 200, as the machine ran out of process IDs |
| With fewer summaries | | 129 and 89 |

A power loss took about 1,200 core-seconds after its verdicts, which is 38 s of this machine. In the simulator, 200 hosts took 51 s before these changes.

## What is left

- Most hosts wait for an ID after a power loss, and join 5 to 15 s after the verdicts. Meanwhile drain checks write 200,000 probes to each array, where one check needs 400. A host that has not joined cannot leave its check to another.
- Each host reads the head of each dead host's will, and after 40 deaths a status. For the fleet, both grow with the square of the hosts.
- A full host costs a turn, which is 1.5 s with 6,000 guests lost. So 40 deaths miss their target if one host in ten is full.

## What wills cost a plain lease

One that is released within 20 ms costs no request. One that is held longer costs three writes and a fourth at its release, which a host's leases share.
In a simulated cold start of 30,000 leases on 200 hosts, wills were at most 5% of the requests, and 1.5% of the sectors. They do not explain [the slower cold start](results/dense.md), unless by their processor time.

## Smaller wills

Not taken. On paper, a libvirt guest with three more leases needs about 11 sectors, so 1 MiB holds 140. A host with a full will rescues nothing, and hosts of 150 guests must have room for more.
