# H15. A disk that is restored while another is down lets an epoch be won twice

- **Status:** open
- **Rank:** 2
- **Test:** `SilentDisks.LetNoBlindHostClaimAnEpochAgain` in `tools/sim/open_bugs/unseen_hosts_test.cc`
- **Found by:** the work on N1
- **Known issue:** If one array is restored while a second has answered no running host for 82 s, a host that starts then can repeat a dead host's ID and epoch, which can end in two writers once the second returns. Restore an array only while the others answer. If you could not, zero the second and repair it before hosts see it again.

## How it showed

It is [N1](N1.md)'s story with A silent for everybody: D joins on A and B alone and dies, B is restored to before that, and Y joins on B and C with D's epoch.
Two of three disks have failed, which breaks the Minority assumption. The story shows the repeated epoch. The two writers follow by reading.

## Cause

Y reads exactly what it would if D had never started, A were dead and B had only restarted. It must join then, or no cluster would start after a power loss with one array dead.

## Attempts

**No choice of ID or epoch is always safe.** D may have joined blind too, with C down, from the very contents of B that Y now sees. Then the two had the same inputs but for chance.
Any rule gives D an ID that Y may take, and makes D's epoch the higher as often as Y's. Only a shared clock could order them, and Tenure assumes none.

**So the readers would have to tell the two apart.** In format 2 they cannot: a verdict covers every epoch up to its own, the higher stamp of two records wins, and neither a notice nor a record
has room for a mark of its incarnation. Daemons of 0.2.0 would go on reading that way. A new format could do it, by keeping two records for an ID while their verdicts differ.

A leap to an epoch drawn from the generation clock was worked through and not built. It would help while some host has run throughout. But a claimant that died with its far door on
one disk would leave a verdict on whichever daemon of 0.2.0 won the next epoch on the others. That would be two writers with no disk at fault.

Winning two epochs in a row would pass this story, but not one in which D was blind too. It was not built, as a join on arrays that take 2 s has no time for a second claim.

Two refusals are left to try. A blind host could claim no ID until the unread disk is declared gone, which needs a way to declare that with no host running. Or it could first mark that disk,
so that nobody takes records or notices from it until it has been repaired.

## Cost

None so far.
