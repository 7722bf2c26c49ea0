# Readers in a ballot built for one holder

Base images need many readers, up to every host. A ballot reads the area of each host whose filter
matches, so a reader written as an ordinary holder would have cost 800 area reads. Readers got states
of their own, which a reader does not look up.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| A share's generation | Above every earlier grant; one for each local reader; one for each host | One for each host. The first would need a second write whenever another reader's host had just renewed. The second needs a range in the entry, and a presenter's check becomes inexact. Neither was built. |
| How a writer stops new readers | It keeps its claim open; it stands in line | It stands in line. An open claim is simpler, and its suspects only get fewer. But then no reader may ever pass it, so a guest could not migrate while a writer waits. |
| What proves that no writer came | Any share that is old enough; an offered share | An offered share. A release is one write, so a writer can see it gone on one disk while a majority still shows it. Spin finds that run: `only_an_offer_is_proof`. |
| A dead reader | No drain, as it only read; drain | Drain. libvirt takes a shared lease for disks that every guest writes. |
| A second reader on a host | No I/O; a ballot | A ballot, 1.87 ms. It must see waiting writers, reach a majority, and wait for its own image disk. |

## Probes

If every host shares something, every filter has the state bit for shares, and a writer's second lookup
doubles its false matches. In the simulator, with 800 hosts of 250 leases of which 720 share one, a
lone exclusive acquire took these times at p50:

| Shares | Time |
| --- | --- |
| None | 2.60 ms |
| 8 probes, like other entries | 3.16 ms |
| 16 probes | 2.57 ms |

## What went wrong

A presenter looked for its share only among hosts that showed one. But a grant returns while the disks
still show the claim, so the presenter called a good generation outdated. The simulator found it in 2
of 100,000 seeds. The model could not, because it checks no refusals.

A seed that reported a starved writer had nothing to do with readers. Two stalled reads had made the
writer's host believe the disks overloaded, and its requests sat at the gate.

Removing the rule that writers queue behind readers was caught only at seed 28,994, because a reader
usually wins a race anyway. A story with a slow reader now catches it at once.

## Many dead readers

In the simulator, 300 of 799 readers lost power together while a writer waited. The guess was that it
would follow them as it follows one holder, within 47 s. It took 79.8 s.

| Change | Failover |
| --- | --- |
| None: the writer polled one page of the board, and took a turn of up to 1.6 s for each | 79.8 s |
| It reads the whole board after each turn | 47.8 to 48.8 s |
| It takes a turn only after the last reader, and drains for itself | 46.3 to 47.1 s |
| The two fixes below | 46.2 to 46.4 s |

A smaller cluster, over 25 seeds, still took up to 8.1 s more than the fence time. Neither cause was
in shares. A waiter was not woken by a drain check that its own host had made for another reason. And
hosts that boot together chose their phases for sampling while the cluster looked small, so 233 of 400
sampled in the same second, with gaps of 4 s. A waiter for one holder hides that, as it judges for
itself. Hosts now draw a new phase when their period grows, and the worst of 40 seeds is 2.5 s.

Reading the board once for each lease made a storm on 150 shares take 51.3 s and 2.8 GiB of a disk.
With one read for all of a host's bids it takes 46.3 s and 690 MiB, where 150 writers' leases take
46.4 s and 480 MiB.

## Values and watches

An entry never moves, and a value can outgrow its sector: the entry may already exist as an offer, or
the holder may publish a longer one. So a value is an entry of its own that names its generation.

A held lease is cheap to watch, by polling one record. A free one is not: the table is 553 KiB at 800
hosts, and a host samples it only about every 44 s. 800 watchers reading it once a second would take
430 MiB/s. So the winner writes a bell sector, but only if some filter says that the lease is watched,
which leaves other acquires as they were. In the simulator, with all 800 hosts watching one election:

| State | Reads added for each watcher | All 800 had heard after |
| --- | --- | --- |
| Free, then won | 2.8 KiB/s | 0.255 s |
| Led, then released | 1.9 KiB/s | 0.255 s |
| Led, and the leader dies just after a renewal | | 44.2 s |
