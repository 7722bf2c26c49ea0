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

These two still survive:

| Mutation | Its loss would cost | What is known |
| --- | --- | --- |
| `share-looks-for-verdicts` | Safety | Its readers wait all the same, also with rare renewals, and if they hang through the verdict and it is then wiped from the board. In a small cluster they judge the dead reader themselves first. |
| `storm-verdicts-are-staggered` | Time | Not traced. |

The last two rows of the first table are from a later run. On real processes, `watch-catches-up-before-it-ends-a-term`, `grant-drops-stale-cache` and `libvirt-writers-pass-the-gate` survive, and `user-door` hangs its test. Those in `tests/alone` have not run.
No seed gave a verdict on `area-as-new-as-record`, `ballot-distrusts-partial-area`, `area-older-needs-every-disk`, `audit-reads-every-disk` or `settled-disks-prove-silence`, and `verdict-clock-restarts` does not compile.

## Cause

A story stops needing its defence when another covers the same case, or when its steps no longer meet. The commonest were the wait before a claim ([S1](S1.md)), the wall clock's floor under generations, witnesses, and a pulse in every second.
Nothing noticed, as the whole set takes hours of builds.

## Fix

The other 65 are caught again. Some have a new story, or a further check in the old one. Some name another story, and some now remove their backups too.
To find a backup, build the mutant once, and run its story with each switch off in turn.

`offer-is-read-last` now removes both of the reads that do that job, so neither is shown to be needed by itself. The stories of the two upgrades, of `claim-in-session-of-its-look` and of five defences of trust check the step that the defence guards, since others then prevent the harm.
So do the story of `joiner-compares-every-pulse`, and the unit tests of `voucher-restarts-a-read`, the large reads and the last slot. The comparer was what hid `first-auditors-await-a-large-table`.

What is left is a test for each survivor, and a run of the rest, which will probably find more.

## Cost

None so far.
