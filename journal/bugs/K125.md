# K125. Some mutations survive their tests, and the whole set has not run with the present timers

- **Status:** open
- **Rank:** 5
- **Test:** `test_the_loss_of_a_defence_is_noticed` in `tests/slow/test_surviving_mutations.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** Some defences may have no test that would notice their loss.

## How it showed

`replacement-voids-a-claim` and two others survived their stories. A run of every mutation that needs no real process then found 67 more that survived, crashed or did not compile. These counts are of the set at `7169a8af`.

| Mutations | In all | Have run |
| --- | --- | --- |
| Switches with a story | 238 | 238 |
| Edits with a story or a unit test | 461 | 461 |
| With a test on real processes | 264 | 187 |
| With only seeds | 85 | Most |

The last two rows are from a later run, which found ten more that survived, hung or did not compile. Those in `tests/alone` have not run. Two defences still have no test:

| Defence | Its loss would cost | What is known |
| --- | --- | --- |
| `area-older-needs-every-disk` | Probably only time | A ballot now clears no host by an area that is behind its record, whether or not every disk was read. |
| [Z96](Z96.md)'s answer to a request that has had no turn | Time | Its seeds pass without it. So did four stories with a row of requests, in which the list of lost leases stalled or failed. |

## Cause

A story stops needing its defence when another covers the same case, or when its steps no longer meet. The commonest were the wait before a claim ([S1](S1.md)), the wall clock's floor under generations, witnesses, and a pulse in every second.
Nothing noticed, as the whole set takes hours of builds.

## Fix

The other 65 are caught again. Some have a new story, or a further check in the old one. Some name another story, and some now remove their backups too.
To find a backup, build the mutant once, and run its story with each switch off in turn.

`offer-is-read-last` now removes both of the reads that do that job, so neither is shown to be needed by itself. The stories of the two upgrades, of `claim-in-session-of-its-look` and of five defences of trust check the step that the defence guards, since others then prevent the harm.
So do the story of `joiner-compares-every-pulse`, and the unit tests of `voucher-restarts-a-read`, the large reads and the last slot. The comparer was what hid `first-auditors-await-a-large-table`.

Of the later ones:

| Mutation | What hid its loss | It is now caught by |
| --- | --- | --- |
| `share-looks-for-verdicts` | Each ballot reads the board. | A story that puts an older page of the board back |
| `storm-verdicts-are-staggered` | Its story's draw | Another story of overload, whose failure depends on the draw too |
| `watch-catches-up-before-it-ends-a-term`, `libvirt-writers-pass-the-gate` | Their tests had to win a race. | A watch that is left behind, and a gate that is held |
| `grant-drops-stale-cache` | Probably another test's daemon, which drops every device's cache | A trace of the client's own call |
| `audit-reads-every-disk` | A disk that does not answer also counts as damaged. | A story, with that backup removed |
| `area-as-new-as-record`, `ballot-distrusts-partial-area`, `settled-disks-prove-silence` | They named no test, and their seeds crashed or ran out of time. | Stories that were there already |

What is left is a test for each survivor, and a run of the rest, which will probably find more.

## Cost

None so far.
