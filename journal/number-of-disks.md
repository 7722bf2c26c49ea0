# Changing the number of disks

Adding disks stopped every guest, and none could be removed. [Votes](following-steps.md) had left this out on purpose: with one disk off the vote every majority is one of all the places,
and a change in their number breaks that. The rules are in [the safety argument](../docs/dev/safety.md#the-number-of-disks).

## The joint step was there already

| Option | Why not |
| --- | --- |
| One notch at a time, through four disks as a lasting state | Its majorities meet only while hosts are within a notch, and its first model kept finding restores that put two hosts further apart. |
| A joint step with two counts: a majority of the old disks and of the new | Each of some 275 tests of a majority would need both, and a read could not say how many answers it needs. |
| **Four voters of five, or two of three** | Chosen. Three of A to D are two of A to C, and three of A to E. That is the joint step with one count, and it is the standby of a vote. |

So the rounds, the acknowledgements and the carry are the vote's own. What is new is a set of places in the step, links that come while a node runs, and the rules for leaving the joint step.
It is stricter than two counts: A, B and E would do there. Either way it lasts seconds, and rides out one lost disk. **From one disk to three it rides out none**, and the loss of the first new disk then resets every host.

## Smaller choices

- **New disks are formatted as for a repair, and wait.** They are stale for a fence time, which is most of what a growth takes. That brought admission, sweeps of wills and copy numbers with no new code.
  Audits do without them meanwhile, so a new disk that some host cannot reach costs the fleet nothing.
- **Places keep their numbers.** Leases and settings name arrays by place, so renumbering would change what each means. The price is a list with gaps.
- **`Cluster` never changes.** A host drops a disk whose header differs, so the count stays as it was formatted, and the header gains the step.
- **The header has the step, as well as the marks.** Any host writes the marks, even unarmed, and a late write can take a step back. A host with an old list, `maintain` and `dump` all read the header first.
  Its level then says 2, which keeps out the tools of 0.4.1 too.
- **Links come and go in a running node.** A reload with a longer list would have been less code. But each reload is a sign of a restore, and 800 of them would have held up grants for seconds.
- **A lease that names every place by default is widened by its holder.** A reader cannot do that: after one disk becomes three, `{0}` may be a mapping or may have been all of them.
- **Refused:** a change while a disk is down, stale or voted out, and three disks to one. Replace the dead disk first.

## What the model and the first drafts showed

`model/places.pml` has the order of leaders' numbers, which `steps.pml` leaves out. Each of these was found on paper, and Spin then showed it.

| Hole | Rule that mends it |
| --- | --- |
| The joint round ends, a disk is restored, and a host with the old list joins on that and a disk that never heard. | Every disk of the side that is left has the step first. |
| That host joins after the round, but before the last disk is told. | A second round follows. |
| A new leader cannot end the joint round, and goes back. The last leader's final step lay unseen, and a host has adopted it. | It goes only to the side of a host that still renews there. |
| A read hears a new disk before the carry, and counts it after the final step. | Open reads begin again. |

A model of five disks was not made. `Steps.WithinANotchHaveMajoritiesThatMeet` goes through the sets instead. With five steps the search had not ended at 34 million states. It takes three steps, and 4 million.

## What failed

- No host came to trust a disk that waits, as only disks in use were audited. Every growth was taken back.
- A host's first look at its disks spun for ever when two of four voters had bad headers. With an odd count one side always had a majority. Two seeds in 800 found that.
- At first only the side that is left had to take the news. But a gate that is opened while new disks wait needs only the old ones, and a new majority could have shown it closed. That was found by reading.
- A leader could leave while it was formatting, and disarm with a write in flight. It now stays, as for a repair.
- The first story of a carried record passed without its rule: a host that has taken a voucher for a new disk already treats such records as hidden. Only a removal shows it.

## What it takes

In the simulator, with the default timers, an idle fleet and ten acquires a second. Each is one run, and no host was reset.

| Hosts | Three to five | Of that, until the joint step | Five to three | A grant's p99 on the way up, and down |
| --: | --: | --: | --: | --: |
| 20 | 54 s | 47 s | 14 s | 2.0 and 1.4 ms |
| 200 | 70 s | 48 s | 42 s | 2.1 and 1.4 ms |
| 800 | 81 s | 57 s | 48 s | 4.5 and 2.7 ms |

At first the p99 of a growth was 102 ms. A host mostly hears of a step in a ballot's own read. That ballot had gone without the new disks, so under the joint step its claim had to be written and searched again.
Ballots now use a disk that waits once it is trusted. A host that hears of both at once still takes 102 ms: one grant of the 521 on 20 hosts.

A cluster that takes no step writes what it did: the traces of 60 seeds were identical.

## What is left

- If a disk dies in the joint step, and the leader dies too, the cluster stays there until that disk is back or repaired. It has one disk to spare at most meanwhile.
- With a cache, ballots read the table from the joint step until the pages have been audited again.
- A share that names every disk is widened even if its reader named them.
