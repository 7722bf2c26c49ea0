# Ending a change of disks, and what follows one

Testers of 0.5.0 found thirteen bugs in [changing the number of disks](number-of-disks.md) and replacing one. Each change had been tested alone. Nearly all showed in what came after it, or beside a second fault.

## One answer to "which disks?"

The header has a count, and the step has places. Older guards read only the count ([K711](bugs/K711.md), [K758](bugs/K758.md)).

| Option | Why not |
| --- | --- |
| Raise the count in a live change | A host drops a disk whose `Cluster` differs, and 0.5.0 must run beside this release. |
| Fold the step into the count at each maintenance | A count cannot have gaps, and a disk that was left out would bring the step back. |
| Keep only the places in a header, with no vote ([K751](bugs/K751.md)) | It would be a step that no leader posted, with a real step's number. Hosts pass steps on, so a member could adopt it. |
| **One function, `Label::seats`, that reads both** | Chosen. No format changes. |

## Leaving the joint step with a disk down

Every disk had to have the joint step, so that a host with an old list finds it even if one disk is restored ([K752](bugs/K752.md)). That needs less: two disks in each majority of the side that is *left*.

| The side that is left | Must have the step | So this can be down |
| --- | --- | --- |
| Three disks | All three | Either of the other two |
| Five disks | Any four | Any one, though a disk that leaves must still drain |

So with one of the three down the change ends small, and with one of the other two it ends large, whichever way it was going. `model/joint_exit.pml` holds in 0.6 million states, and breaks with one disk fewer in either row.
It also breaks if a disk counts as told by an earlier term's joint step, as a dead leader's unseen step may follow that.

"Any majority" is not possible. Say that A and E are down in the joint step of A to E, and may come back:

- If A has missed the joint step and the hosts go large, B is restored, and a host with the old list joins on A and B.
- If they go small, the dead leader may have posted the large step unseen. D is restored to that, and a host joins on A, D and E, while the others count on B and C.

Both runs have one restore, which the promises allow. So that case waits for a disk, or for the operator's `disk gone`, and no host holds the lease meanwhile.
The wait after a power loss with one of the three down is not shown to be forced.

The first leader still waits for every disk, and takes the change back if one stays away. That is always open to it, and an operator would rather not be given a new disk that is dead.

## Closing a disk that is being replaced

Closing it even with `--vacated` was rejected. Guests on the new array have the same image disk, and could not fail over for as long as the fill takes. The word lapses after an hour instead ([K714](bugs/K714.md)).

## Sequences

`tools/sim/stories/change_sequences_test.cc` draws two to four changes in a row, and then a repair, a restore, a maintenance or a power loss with one array down.
