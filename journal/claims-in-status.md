# A status that never calls a held lease free

## The problem

A grant returns once its claim is on a majority, and the entry is marked held by a later write. Status
listed only held entries. The [black-box check](black-box-check.md) saw a held lease as free in 295 of 300
probes just after a grant, and in 10 of 10 if the winner was then frozen.

Our first answer was to document that and excuse it in the check. That was wrong: a script that asks
`tenure who` before it deletes an image acts on the answer, whatever the manual says.

## Options

| Option | Outcome |
| --- | --- |
| Grant only once "held" is on a majority | Not built. It adds a third round trip, about 0.8 ms to an acquire of 2.6, for everybody. |
| Show a claim as the holder | Not built. Losers claim too, so status would name holders that never were. |
| Have status wait for claims to end | Not built. One frozen host would block a listing of 60,000 leases for a fence time. |
| List claimants apart | Chosen. It says exactly what the disks know, and costs an acquire nothing. |

`leader` has no way to say "perhaps", so it alone waits, for 3 s, and then fails as unavailable.

The seeds had only compared status with the truth after the faults had healed, which is why a million of
them missed this. They now compare every status call. Looking for other ways to say "free" found one more:
the daemon took an area with no good copy for an empty one. The black-box check then found a third. With a
holder's record bad on one disk and a second disk out of reach, status went by the last disk's older copy. Ballots
had always refused to, so status now uses their test.

## A presenter's disks

The same review of "documented" hazards closed another. A presenter skipped every drain because its giver
had waited, and the manual asked both to name the same disks. A controller that reserves a lease with no
disks and hands it to a hypervisor breaks that rule quite naturally.

Making presenters wait like anybody was simplest. But with one array down and no disk named, any dead host
whose filter matched by chance would then stop a paused guest from resuming. So the offer carries the giver's
disks, in spare bits of its ticket, and a presenter waits only for others.

## An offer that is on one disk

The black-box check saw status name a plain holder, not an offer, after a presenter had won and released. The
giver was cut off, so its offer had reached one disk and its call had not returned. The manual allowed that
lag for a release, and had forgotten the offer.

| Option | Outcome |
| --- | --- |
| Show the holder as offering if another host says that it took that generation | Not built. A presenter that dies in mid-claim passes that mark to its ID's next holder, even if no offer was made. A running holder would then show as offering, with no value, for as long as it ran. |
| Let a presenter win only if a majority shows the offer | Not built. A giver and a taker that each miss a different disk could never hand over. |
| Open an offer in two steps | Not built. It is exact, but adds a write to every pause and migration, and a release would still lag. |
| State the lag, and bound it by the call | Chosen. The answer names the same host either way, and the lease is indeed busy until that host closes its offer. |
