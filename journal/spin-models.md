# Several small Spin models instead of one

**Problem.** The protocol departs from its papers: the splitter has no delay, and ballots have one
phase. We wanted an exhaustive check that fits in two minutes of CI.

**What was tried.** The first model of host IDs had two hosts, two epochs, three disks, and records
and late writes in full. It filled 2 GB at 17 million states without finishing.

| Change | States |
| --- | --- |
| Sort the disks after each step, make the look at the doors one step, drop the record's contents | 3.4 million |
| Forget late writes of the last epoch | 965,000 |
| Follow the code's two doors per ID, and hosts that close a half-closed door | 4.7 million |
| Simpler closers, and late writes tracked only where a later epoch reuses the sector | 446,000 |

So timers, the feeder, flushes, ballots and forgetting each got a model of their own. With each
ID's sectors as a window of versions, the ballots take 202,000 states. The price is that the
composition is an argument in `docs/model.md`, and not a search.

**What held.** The splitter needs no delay. A loser may abort and disarm without a drain check of
its own. Acknowledgements from a majority are not enough once a disk can forget: without the roll
call, Spin finds two holders, and two owners of an ID.

**What was wrong in the code.** Reading the first draft of the code for disks that forget, in order
to model it, showed three faults. Spin then reproduced each, and each is now a removed defence.

| Fault | Result | Defence |
| --- | --- | --- |
| A failed roll call was repeated, but the read was not. | Two holders | `read_after_each_roll_call` |
| The splitter ran on a connection made after the look at the doors. | Two owners | `session_of_the_look` |
| An area older than its record cleared a suspect, if settled disks showed it. | A dead holder's drain skipped | `old_area_never_clears` |

**A wrong guess.** The first model of forgetting let a host trust a disk after a fence time with no
read, and Spin found two holders: a read that spans the wait mixes an old answer with a new one.
The code does read at that point, so the model was wrong. That read is now the defence
`read_before_blind_trust`, since it is easy to mistake for a formality.
