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
composition is an argument in `docs/dev/model.md`, and not a search.

**What held.** The splitter needs no delay. A loser may abort and disarm without a drain check of
its own. Acknowledgements from a majority are not enough once a disk can forget: without the roll
call, Spin finds two holders, and two owners of an ID.

**What was wrong in the code.** Reading the first draft of the code for disks that forget, in order
to model it, showed three faults. Spin then reproduced each, and each is now a removed defence.

| Fault | Result | Defence |
| --- | --- | --- |
| A failed roll call was repeated, but the read was not. | Two holders | `read_after_each_roll_call` |
| The splitter ran on a connection made after the look at the doors. | Two owners | `session_of_the_look` |
| An area older than its record cleared a suspect, if settled disks showed it. | A dead holder's drain skipped | `old_area_from_every_disk` |

**A wrong guess.** The first model of forgetting let a host trust a disk after a fence time with no
read, and Spin found two holders: a read that spans the wait mixes an old answer with a new one.
The code does read at that point, so the model was wrong. That read is now the defence
`read_before_blind_trust`, since it is easy to mistake for a formality.

**Handover.** Reading its first version for the model showed ways to present a generation after a
later grant. None gave two holders. A first model had the fixes that the review proposed, and Spin
found one more fault in it: a host forgot its own `taken` in mid-ballot. The code then took a simpler
course, in which an offer blocks until its giver closes it, and the model was rewritten to follow.

| Fault | Defence |
| --- | --- |
| A third host won on one disk's word that the offer was gone, while a majority still showed it. | `close_in_two_steps` |
| A slow presenter read the offer first, and the receiver's entry after that had been dropped. | `offer_read_last` |
| A presenter had not heard of the giver's death, on which another host had acted. | `doubt_a_silent_giver`, `death_raises_floor` |
| A successor's torn first write hid the `taken` that it inherited. | `area_of_that_record` |
| A dead host's claim that presented a huge number closed every later offer. | `taken_below_guess` |

**A gap in a model hid a bug.** `forget_claim` left out blind trust, because a claim is shorter than
a fence time. But a joiner can trust a disk blind before it claims. A story of that case won one epoch
twice and granted one lease to two hosts: `AnEpochThatADiskForgotIsNotWonAgainOnBlindTrust`.
The first fix compared only records. With blind trust in the model, Spin showed that it must compare
doors too (`compare_doors`).

**A smaller bound.** Once `renewal` timed two renewals at once, its search with `RENEWALS=3 EXPIRY=3
FENCE=5` was stopped after 330 s, with no error so far. It had taken 37 million states before. The
large search is now `RENEWALS=2 EXPIRY=2 FENCE=3`.

**Pulses and vouching.** These were modelled from their design, before the code was written. One timed
model with three rings would have been far too large: a single ring of four slots, with one restart and one
bad slot, takes 22 million states. So `ring` shows that a ring acts as one number that never falls, and
`renewal` uses that. Spin found the first fault below. Reading the design found the rest, and Spin reproduced them.

| Fault | Result | Defence |
| --- | --- | --- |
| A read began before a voucher was accepted, and mixed an old answer with one from the vouched disk. An audit is immune, because its host keeps what it saw. | Two holders | `read_after_accepting` |
| A pulse vouched as of its date, and was first sent after a restore. | A false vouch | `vouch_on_sending` |
| A slot "changed twice" by going bad, or by passing from one epoch to the next. | A false vouch | `intact_and_rising`, `one_epoch` |
| A notice stood in for a lost door or record, and a host that accepted a voucher never read it. | Two owners, or a drain skipped | `door_on_majority`, `post_before_vouching`, `read_board_on_accepting` |
| A holder pulsed on after the loss, never rewrote its record, and died. Its verdict lifted the wait for that record. | A drain skipped | `hidden_if_behind_its_pulse` |

The design had a pulse name the newest version that its host had composed. One host that could pulse, but not write
its record, would then have held up everybody's blind trust. The roll call makes it enough to name the newest that a majority had acknowledged.
With vouching in it, the search of `forget_claim` with three hosts was stopped after 15 minutes and 16 GB, with no error so far. Most of
those states differed only in values that no later step reads. Without them it takes 43 million.

**Snapshots.** The first model let the peer claim as soon as it had found a place unshared. Spin gave two holders: with one snapshot the
peer still has a majority, and the stray, which has not noticed yet, reads its copy. That is the known window of a fresh snapshot, and it lasts until
*both* have noticed. The model now starts there.
