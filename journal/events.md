# Where events live

## The problem

After an incident the story was spread over 2,000 journals, some on hosts that were still down. It had to go on the disks, in bounded space, with no effect on pulses or grants.

## Options

Only the chosen one was built. The others' figures are from arithmetic.

| Option | For | Against |
| --- | --- | --- |
| One ring, under a lease | One order, and one read | 2,000 joins would queue for that lease, and a verdict could not be recorded while its dead holder had it. |
| One region, with slots picked at random or by the clock | No owner | With 2,000 joins in 65,536 slots, about 30 overwrite another, and nobody can tell. |
| Work events out from the records and notices | No new writes | An heir overwrites them, and they have no reasons or times of day. |
| **A log for each ID** | One writer, so nothing is lost unseen. A busy host drops only its own past. | A question reads a sector for each ID, and several hosts may tell of one verdict. |

## Choices within it

- **The ring's size follows from the will's,** so the header needs no field, and whatever keeps, fills or copies the wills does so for the events.
- **The daemon passes on whole pages, a MiB at a time,** and the command decodes and sorts them. So no question holds up the daemon's loop.
- **Writes go through the links,** for the gate and so that a host that leaves lets go of them. But a sector that always fails would have made its disk count as failing, so the channel ignores failures there.
- **A burst of verdicts takes about a quarter of a ring at most.** After a power loss a host may give 2,000, which would empty its ring just when that is wanted.
  The first version thinned out only those that came before the join. With 40 real hosts, 39 of the 40 came after it.
