# How the stand-in disk keeps the drain rule

The disk should land abandoned writes late, but always before a drain check could pass. If it is
ever too late, the checker blames Tenure for a breach that the disk made.

## Options

Only the last was built. The others were rejected on paper.

- **Leave abandoned writes in the ordinary queue.** Under a low IOPS limit or a long latency they
  wait for minutes, while other hosts' probes get their fair share and pass.
- **A deadline for each write.** That holds only if the thread that owns the dead connection runs.
  With hundreds of hosts on one machine it can be starved, or stuck in `pwrite`, while other threads
  answer probes. It may not even have seen the hang-up yet.
- **One thread.** That has no such race. Our estimate was that 50,000 IOPS and 1,000 MiB/s would
  fill a core, and the four-thread disk later used 2.7 cores at that load.
- **A deadline, and a guard on answers.** Each thread publishes the time up to which it has seen all
  hang-ups and landed all due writes. No thread answers while any is more than 0.5 s behind. A
  starved disk thus looks like a stalled one, which the rules allow.

## The numbers

The first plan was a deadline of 1.5 s, as a check takes 2 s. That was wrong: a probe's answer may
take 0.5 s to be seen, so the last probe can be served 1.5 s into the check. The deadline (0.9 s) and
the lag (0.5 s) must fit in that together.

`NoDrainCheckPassesBeforeAbandonedWritesLandWhateverStallsOrStarves` runs 300 random schedules of
stalls and starvation against the quickest legal check. It fails with the guard removed, and when
every stall, however short, puts the writes off.

## Silent cuts

A write abandoned behind a silent cut lands only if the cut has healed by its deadline. Otherwise a
cut-off host that aborts and retries would land its renewals, and `silent` would act as
`lose_replies`.
