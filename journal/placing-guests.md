# Which host starts a lost guest

The example controller took 151 s for 150 guests, and needed ssh. The hosts share only the disks, so every way to agree costs reads of them.

| Option | Cost at 800 hosts, on paper | Verdict |
| --- | --- | --- |
| Every host races for every guest | With 760 racers, 758 of 3,500 leases were still unheld after 70 s (measured, short of CPU). | Too slow |
| A leader assigns guests | Its orders and each host's room must cross the disks. If it dies too, every guest waits another 38 s. | Not built |
| Each host ranks every guest among all hosts | After a power loss, 800 hosts each list 60,000 names. | Not built |
| Each dead host gets a crew of 64, which ranks its guests and takes turns | About one ballot for each guest | Chosen |

At first nobody published room. A host that had none let its turn pass, which costs 0.3 s. [A packing](packing.md) now names the head of each line.

## What failed

- **Moving the line on with each failed start.** The host that failed hears of it first, and so kept beating the next: 137 s to find the one good host of five. Now each host counts its own failures, and steps back.
- **Letting claims for different arrays pass each other.** Lesser guests then overtook important ones. They now pass only a claim that is late.
- **Only spacing out the guests that are on their last try.** The killer came later, and took four innocent ones with it. Now only the last to start is blamed.
- **The first run of a power loss at 800 real hosts,** on a machine that was busy with builds: 10,180 of 60,000 guests had started after 300 s. Forty deaths took 26 s past the failover time.
  Services read the table every 2 s while their hosts waited to join, claims timed out and were made again, turns did not grow as the disks slowed, and each host took its own guests a few at a time.
  Those four were changed together, so what each gains is not known.
- **Waiting for more important claims before a start.** With 40 deaths on a quiet machine, 318 of 6,000 guests started 30 s after the rest, which is a claim's patience. A claim that hung was
  no longer counted as late once another of its array was won. Mending that took the run from 35.6 s to 11.1 s past the failover time.
  The figures for one death (1.3 s) and a power loss (160 s) are from `f83db0e0`, before that fix.
