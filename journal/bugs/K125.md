# K125. Some mutations survive their tests, and the whole set has not run with the present timers

- **Status:** open
- **Rank:** 5
- **Test:** `test_the_loss_of_a_defence_is_noticed` in `tests/slow/test_surviving_mutations.py`
- **Found by:** a reader of the journal and the tests' history, who wrote none of the code
- **Known issue:** Some defences may have no test that would notice their loss.

## How it showed

`replacement-voids-a-claim`, `a-word-on-a-running-host-is-open` and `no-survey-behind-a-queue` survived their stories. All three are now caught, but a wider run found more.

| Mutations | In all | Have run |
| --- | --- | --- |
| Switches with a story | 238 | 238 |
| Edits with a story or a unit test | 460 | 187 |
| With a test on real processes | 262 | 0 |
| With only seeds | 85 | 0 |

These 12 edits still survive. The run tried only one seed before each test, so more seeds may catch those that have `breaks`.

| Mutation | Has `breaks` | What is known |
| --- | --- | --- |
| `a-host-that-renews-seldom-needs-its-disks` | No | Not traced. |
| `claim-in-session-of-its-look` | Yes | Not traced. |
| `claims-stand-aside-for-a-silent-disk` | No | Not traced. |
| `drain-for-hidden-record` | Yes | Not traced. |
| `drain-outlasts-its-slowest-round` | No | Probably the rule on stalled rounds covers its test. |
| `gone-waiver-is-not-inherited` | No | Its story passes on 16 shifts of the seed. |
| `join-reads-predecessor` | Yes | Not traced. |
| `offer-is-read-last` | Yes | Its story passes on 16 shifts of the seed. |
| `renewal-late-revives-nothing` | Yes | Not traced. |
| `upgrade-believes-the-old-header` | Yes | Wall clocks that are 20 years behind do not show it. |
| `upgrade-reads-the-old-records` | Yes | Wall clocks that are 20 years behind do not show it. |
| `verdict-hears-a-disk-with-the-renewal` | No | Not traced. |

## Cause

Where it is traced, the wait before a claim ([S1](S1.md)), the shorter timers or a newer defence keeps the story from needing the defence. The whole set takes a build for each of hundreds of mutations.

## Fix

Five switches and 12 edits that survived, crashed or did not compile are caught again. Each was checked by hand, with and without its defence, and not by `scripts/mutate`.

- Seven have [a new set-up](../test-changes.md) for their story, five name another test, and two have a corrected edit.
- `audit-starts-after-reconnect` and `offer-dies-with-its-giver` are caught only once `given` removes a newer defence.
- `a-stray-is-posted-once-drained` has a new story. The old one still crashes with that switch off: the post is then made within the loop over the strays, and probably erases the one in hand.

What is left is a test for each survivor, and a run of the rest, which will probably find more.

## Cost

None so far.
