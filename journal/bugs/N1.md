# N1. A disk that is restored while another is very slow is trusted too soon

- **Status:** open
- **Rank:** 1
- **Test:** `LatePosts.LetNoBlindHostClaimAnEpochAgain` in `tools/sim/open_bugs/unseen_hosts_test.cc`; `BlindTrust.SkipsNoDrainWhenTheOnlyCopyIsOnAVerySlowDisk` in `tools/sim/stories/blind_witnesses_test.cc`
- **Found by:** the review of release 0.2.0
- **Known issue:** If an array is restored while another takes several seconds for a request, a host that starts then and cannot reach the slow one can repeat a dead host's ID and epoch, which can end in two writers. Restore an array only while the others answer within 1 s.

## How it showed

The manual admitted it. A host joins on A and B alone, and dies. B is restored to before that, and A takes 30 s for a request, so no peer posts what
only A holds. A host that cannot reach A trusts B blind, and claims the same epoch of the same ID. The story shows that. By reading, a peer
that later reads A can then take the dead host's record for the newer one, and miss the live host's leases.

## Cause

A blind host cannot tell a disk that is down for everyone from one that its peers have yet to compare.

## Attempts

The skipped drain, which was the likely harm, is closed by [H6](H6.md). For the epoch there were three ways, of which the second was built.

- A blind claimant could skip some epochs. But a door that is closed so far ahead is a verdict on whoever wins the next epoch meanwhile.
- It could wait while a running peer's pulse says that it uses the missing disk, until that peer says that it has compared it. That needs a new
  field in the pulse. It would not help if the peer has not joined, or takes so slow a disk for a silent one.
- It could refuse to join. Then a cluster that loses power with one array dead never starts.

In the trial, a pulse named each disk that had answered its host within two fence times, until the host had compared it and a majority had the posts.
A blind joiner waited while a peer with no verdict named a disk that it could not read. A blind host audited again once such a disk answered.

The story then passed with A at 5, 10, 20 and 30 s a request, on four seeds, and also with a witness that could not write notices. At 90 s the epoch was
still won twice, so the trial only narrows the bug. One fence time was too short, as the witness's first requests are lost and take that long to give up.

It was not kept, because two of the 13,500 fixed seeds then had a late handover. Every other test of ctest passed. The extra reads change the seeds' schedules.

- In seed 13248 each ballot waited 1 s for a hung disk, which is [H13](H13.md).
- In seed 9129 the presenter waited for a third host's claim, which stayed open for over a second. By its trace that looks like [N3](N3.md).

Without the trial, seed 21276 also has a late handover at `8dbc943`. What is left to try is to fix those two, and then the same trial.

## Cost

None so far.
