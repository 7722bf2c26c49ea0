# Judging promise 5 from a history

**Problem.** A history shows calls and faults, not what is on the disks. So "a grant is on a majority"
can only be judged by its consequence: a host that reaches no majority is granted nothing. The rule
had to raise no false alarm, since the simulator applies it to every seed.

**Rules considered.** These were rejected by reasoning, not by a failed run. Each counter-example is
now a test in `tools/judge/checks/checker_test.cc`.

| Rule | Why it accuses a correct run |
| --- | --- |
| The grant's time lies in an outage. | Answers can be in flight when a cut starts, and a frozen client records its grant late. |
| At each instant of the call, no majority is reachable. | If disks 0 and 2 are out, and then 0 and 1, the call can use 1 and then 2. |
| The same disks are out for the whole call. | A daemon can give one caller the ballot that it began for another, before the outage. |

**Choice.** The last rule, with an exception for an earlier call on that lease and host that was still
open. It needs no grace period, which would have hidden a quick wrong grant just after a fault began.

**A miss in the first design.** Only cuts, stalls and disk crashes had extra fields in their `fault`
records. A history whose only fault was a `kill_host` then looked like one from a tool that explains
nothing, and would have been "not judged". Fault records now carry their action too.

**Cost.** Checking 3 million records with no faults took 2.1 s, parsing included. Reading a 190 MB
workload of 2 million events took 2.2 s and 800 MB. Each is one run on a busy 32-core machine.
