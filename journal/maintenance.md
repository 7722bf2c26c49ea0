# Changing the timers, the host IDs and the disks

## Running or stopped

The timers could change under running hosts if every observer first waited for the longer of two fence
times, and the last host to switch were known. More IDs would move every region after the nonces, or else
reserve room for 4,000 in the table that ballots read. Both put a second state into the verdict and the
ballot, for a job that is done once in years. Neither was built. Maintenance needs a stopped cluster.

## A command that nothing fences

`tenure maintain` can freeze before a write, and wake after a second run has finished and hosts have joined.

- **Run it in a daemon, under the watchdog.** Its writes would be bounded, but killing it would reset the host.
- **Make a late write harmless.** Built. Each run picks a new cluster ID, which is in every checksum,
  so its late sectors are bad sectors, and a late header takes one disk out. The same ID spares it from
  clearing 536 MiB of areas.

A second run has no notion of resuming. It reads each disk by that disk's header, and starts again. One seed in
80,000 showed that a third run could then refuse for good: it took a late header, whose table was another
run's, for the newest. A header now counts only with a table that matches it.

Copying each ID's record into the new layout was dropped. After a drain check, all that matters of them
is one generation, which fits in the header. A disk that is left out still owes a drain. A flag for
that in the header would have applied for ever, so it is written as a dead host, which the board clears.

## A new address makes two disks

Writing the procedure for a new address showed a hole. With the old array still running, one host can
use disks 0 and old 2 while another uses 1 and new 2. Nothing told the two apart.

My first fix let no write to the new disk count until it had caught up, a fence time later. Two
existing stories failed: they lose a second disk within seconds of a repair, and hosts were reset where they had
not been before. So hosts now say in their records that they have heard, and the repairing host admits the
disk as soon as all have. That reopened a race with a host that is joining, which now reads the marks
after its claim.

I also considered taking a host's write to the new disk as its word. One host that is cut off from that
array would then have kept it out for everybody.

Reading the code later found three double grants here, each now a story. No seed had found them, because seeds
never give hosts different disks for one place. A repair that was cut off left its copy number on the new disk alone, so
a second disk got the same one. And a host with no ID, which nobody waits for, used the old disk in the very read
that told it of the new one: once for a verdict, and once to complete an audit. Ballots already read again after a
new stale mark. That rule now covers replacements, and every read of the roster.
