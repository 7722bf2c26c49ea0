# Disks that forget

## The problem

A disk that returns old or empty can make two majorities miss each other. A host sees only a broken
connection, and a host that has just booted sees nothing at all.

## Options

- **Count the disk for each host once that host has renewed there.** This helps only if every ID is in
  use: a free ID may have been claimed on the lost writes, so a ballot waits a fence time anyway. Dropped.
- **Let a host with an unbroken connection vouch for the disk.** It would cut the 46 s join while an
  array is down to one or two renewals. Not built. It is the first thing to try if that wait hurts.
- **Copy the other disks onto it.** See [one-phase-ballots.md](one-phase-ballots.md).
- **Audit, or else wait; copy nothing.** Chosen. Live hosts rewrite their own sectors, and a dead host
  leaves only an epoch and a generation, which fit on the board.

## Wrong guesses

The first version passed 40,000 seeds with forgetting on, and still had five safety bugs. All were found
by reading the code or by modelling it, and each now has a story or a Spin variant that fails without
its fix.

1. A ballot whose roll call failed made another roll call, but kept its read. Double grant.
2. A claimant ran the splitter on a connection made after it had looked at the doors. Two owners of an ID.
3. An area older than its record could clear a dead holder, skipping its generation and its drain.
4. With each host cut from a different disk, nobody compared the disk that forgot with the one that
   remembered, and an epoch was won twice. Double grant. The simulator could not find it, because I had
   told it a stronger Minority assumption than the real one.
5. The fix for 4 compared records but not doors, so a win with no record yet was still missed.

One liveness bug did come from a seed. A record that only an unreachable disk held made every ballot
wait for a verdict that nobody would give. Such a host is already reset, so now only a drain is awaited.

The roll call is an addition to the first design, which counted acknowledgements. Spin shows a double
grant without it.

The lesson: random schedules rarely line up a rollback with one particular write. The simulator needed
directed strikes to find these, and gained them only after they were known.

## What a million seeds added

The first million had about 30 failures, none of the six promises. Later ones, on changed code, found
one that mattered: the rule that ignores a renewal on a minority let a rollback that broke no connection
retire a live host, in 2 seeds of a million. That is outside the assumptions, but the older rule had
survived it. A verdict now hears every disk when they disagree.

One limit remains. Only a claimant may write a door, since anybody else's write could land at any time.
So a corrupt door stays until its ID is claimed again, and `status` does not show it.

## A blind host's first grant

One seed in a million starved a reader for 7 s. Five hosts had joined while a disk was lost, and each ran
its own 2 s drain check for a hidden record at its first grant, one after another in the same queue. A host
now starts that check as it goes blind. My first fix did so only if a record was hidden at that moment. The
seed passed, but only because its schedule had changed: with the fix switched on late, so that the schedule
stayed, it failed as before. The record came to light later.

## Hosts that do not see the same disks

A second reading before the release found four more wrong answers. No seed could reach the first two,
because every host had the same disk in each place.

1. A blank disk counted as having answered an audit, which spared a fence time while one awaited repair. But
   the blank disk may be one host's wrong path, and the real one hold the only copy of a grant. Double grant.
   The safety page had covered this with a fifth assumption. A blank disk now counts as unreachable.
2. The copy number of a replacement was only in the marks, which any host may overwrite late. A host with no
   ID and the old address undid it on one disk, and made a majority of that and the old one. Two owners of an
   ID, and a double grant. Such a host now believes the records too, which cost a read of the table in each
   join. A sector that only a repair writes would be simpler, but still could not be mended safely.
3. A hidden record was drained for only by a blind host. If its disks forgot in turn, a complete audit found
   nothing hidden, and the grant came before the drain.
4. An audit gave the last disk a second to answer. One that was always slower was never compared, and the disk
   that forgot was trusted blind. Again the grant came before the drain.

Seeds now give some hosts a wrong disk, or leave them the old one during a repair. They found one fault, in 2 seeds
of 30,000: a host that got the new address late missed its own record there, and marked a sound disk stale for a fence time.

## A late write that hides a notice

"A late write can hide a fact, but never forge one" is enough for verdicts, and not for the notices that stand in
for a record which a minority holds. B forgets a dead holder whose image is on a slow C, and catches up. C stalls,
and the last host dies. A host that was frozen as it waited for an ID wakes, and writes its old page to A and B.
A new host trusts them blind, and was granted the lease 550 s before the drain. We first wrote this up as a known gap.

| Option | Outcome |
| --- | --- |
| Have every blind host drain every disk | Not built. While one array is down, no host that starts could grant a lease that names no image disk. It does nothing for epochs. |
| Say in each record that its host knows of such a notice | Not built. A flag cannot show that the board still has all of them, so after any restore a blind host could never join. |
| Copy the dead host's door and record back | Not built. Records would no longer have one writer. |
| Let only joined hosts write notices | Built, and wrong. After a power loss, two hosts that each reached two disks both trusted the old one blind before either had joined, and a generation fell. |
| Let only armed hosts write notices | Chosen. Their writes are late by a bounded time, which the catching up covers. |

We feared that no verdict would then be shared after a power loss. But a quarter of the IDs are spare, so some hosts join at
once, and the others judge for themselves anyway. A host with no ID arms just to post what a majority lacks,
which is the one notice that others cannot do without.
