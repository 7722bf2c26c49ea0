# An outside check of 0.5.0

A language model that wrote none of the code tried to break [the promises](../../docs/promises.md). It ran the unchanged programs as separate processes, on one very busy virtual machine of 32 cores. Its scripts are not part of the project.

**It found two ways to get two holders, and two wrong answers.** All four are fixed. On `8b1d2eee`, six random runs with 47,002 grants, 178 starts of guests and 304 faults broke no promise of safety. One met a false refusal of a certain fence, [F907](../bugs/F907.md), which is not fixed.
The fixes that followed that commit were not checked.

## Finds

Each came from reading the code, repeated on `66bfd809`, and passed with its trigger left out. The random runs met none of them, so their silence on such cases is weak evidence.

| Bug | What happened | Showed |
| --- | --- | --- |
| [F900](../bugs/F900.md) | Two holders, after one silent rollback, if the rival starts just afterwards | 4 of 4 |
| [F901](../bugs/F901.md) | Two holders, after a silent rollback of 20 to 80 ms under leave | 4 of 4 |
| [F902](../bugs/F902.md) | `tenure disk replace` succeeded for a clone, and changed nothing | 2 of 2 |
| [F903](../bugs/F903.md) | `tenure disk add` succeeded for another command's disks | 2 of 2 |

Their scripts pass on `8b1d2eee`. It also filed the leads [F904](../bugs/F904.md), [F905](../bugs/F905.md), [F906](../leads/F906.md) and [F907](../bugs/F907.md), and found that [R501](../bugs/R501.md)'s argument stands for disks that are added or removed.

## Method

Real `tenured`, `tenure-watchdog` and `tenure-disk` processes run on loopback. The harness plays each watchdog device and power switch. Hosts ride out 6 s, or have `--fence 12`.
Clients use C, Python, the command line and the bare socket. They record each call and answer, and write images with their generations. A checker judges that record.

The *standard* check is an earlier tester's, unchanged. The other runs extend it, with a race of all hosts for each new name, offers that stay open for 8 s, and unmapped holders that write to every array.

| Run | Faults |
| --- | --- |
| Hosts | Hosts lose power, freeze, leave, and are fenced or cordoned. Daemons crash and reload. |
| Crashes | Those, and arrays stall, slow, crash and are cut off |
| Changes | An operator adds, removes, replaces and votes out disks. Most commands meet a fault: a crash, a freeze, a cut or a power loss. |
| Rollbacks | One disk goes back by 0.05 to 14 s, while hosts have different majorities, and freeze or die. It breaks no connection, unless the row says *restores*. |
| Upgrade | Hosts of 0.4.1 reload into this release, one at a time. |
| Guests | `tenure-ha`, `park`, `unpark`, `node`, `leave` and `fence --certain`, under crashes and cuts. It counts starts of guests in place of grants. |

*Cache* means `TENURE_GROUPING=2,2,0`, with which over eight hosts take a census. With its watchdogs disabled, the extended checker reported breaches of S1, S3 and S4, as it should. The guests' checker had no such trial.

## Every run

| Programs | Run | Hosts | Grants | Faults | Disk changes | Rollbacks | Result |
| --- | --- | --: | --: | --: | --: | --: | --- |
| `8b1d2eee` | Standard: crashes, new timers | 24 | 5,617 | 47 | | | Held |
| | Standard: power cuts and fences | 12 | 3,177 | 25 | | | Held |
| | Rollbacks, cache | 10 | 17,390 | 14 | | 8 | Held |
| | Changes, rollbacks, restores, hosts | 5 | 10,701 | 51 | 5 | 8 | Held |
| | Upgrade, crashes | 5 | 10,117 | 57 | | | Held |
| | Guests | 5 | 178 | 110 | | | **[F907](../bugs/F907.md)** |
| `66bfd809` | Standard | 12 | 2,105 | 46 | | | Held |
| | Changes, hosts | 6 | 7,112 | 41 | 4 | | Held |
| | Changes from one disk, rollbacks, restores, hosts, cache | 6 | 13,539 | 114 | 10 | 13 | Held (1) |
| | Changes, crashes | 5 | 17,612 | 101 | 14 | | Held (1) |
| | Changes, with no fault | 5 | 12,524 | | 11 | | Held |
| | Changes, hosts, new timers, spare IDs | 7 | 15,250 | 101 | 8 | | Held |
| | Rollbacks, cache | 10 | 5,407 | 13 | | 6 | Held (1) |
| | Rollbacks, cache | 10 | 14,639 | 35 | | 15 | Held (1) |
| | Upgrade, crashes | 6 | 6,946 | 53 | | | Held |
| | Upgrade, restarts of daemons | 5 | 11,535 | 204 | | | Held |
| | Upgrade and back, crashes, cache | 5 | 7,588 | 187 | | | Held (2) |
| | Guests | 6 | 76 | 68 | | | Held (3) |
| | Guests | 6 | 344 | 215 | | | Held (3) |
| | Guests, changes, restores | 6 | 154 | 155 | 6 | 11 | Held |
| Drafts of F900's fix | Rollbacks | 5 | 15,727 | 24 | | 13 | Held |
| | Rollbacks, cache | 10 | 22,746 | 26 | | 13 | Held (4) |
| | Changes, rollbacks, restores, hosts | 6 | 14,172 | 84 | 8 | 11 | Held |
| | Upgrade and then changes, crashes; cut short | 5 | 10,742 | 60 | 3 | | Held |
| | Arrays down by turns, hosts, `vote_out_after = 10` | 5 | 4,604 | 71 | | | (5) |

The checker flagged each of these. They were traced, and laid to the harness or to a documented limit.

1. C7, once or twice. The harness read `TENURE_GENERATION` from `tenure elect`, which sets `TENURE_TERM`. The standard check has that fault too, so it judges no election of the command line.
2. A7. An edit of the harness kept one late boot's clients from starting.
3. A host could not leave after `park --all`, as guests had started there meanwhile. Once the harness's own SIGTERM counted as a crash.
4. A1. The harness had cut hosts off from a majority of sound disks.
5. **Sixteen resets,** as a second array failed while the first was voted out: R4 allows that, and the checker knows no votes. One cordon could not be lifted in that outage. S4 was flagged for a client that had exited at the end of the run.

Three more runs had no load or did not start, through faults of the harness.

| Oddity | What the runs showed |
| --- | --- |
| A request that is refused during a replacement | It did not recur: 3,234 of 3,234 new names were granted through 11 changes. |
| `fence --certain` exits with 2 for a known node | In 20 of 23 refusals, the host had given up its node lease, lost it, or booted again. The others are [F907](../bugs/F907.md). |
| `leave` exits with 2 after `park` | Either the guests' writes had yet to drain, or a guest had started there since. Cordon the host first. |
| A presenter is told `outdated` across a restart | Never while its offer stood. |

## Earlier reproducers

105 scripts of earlier testers ran once on `66bfd809`, and 89 passed as they were. Those that need QEMU, libvirt or LVM did not run.

| Scripts | Result |
| --- | --- |
| K204, K220, K303, K617 | Passed on a second run. Three had lacked a library or `sfdisk`, and one had timed out. |
| K214, K409, K411, K431, and a full thin pool | Passed once given what is now needed: `--keep-lost`, `--timers-limit patient`, `--restored`, or a larger pool. |
| K203 | Could not run, twice: its proxy never saw the write that it waits for. |
| K257 | Could not end, twice: the rival does not join while the holder cannot write its record. |
| K510 | **Failed.** The leases of 600 holders that ended together moved after 38.6 s, among 8,776 tasks. It was not repeated on a quiet machine. |
| [N8](../bugs/N8.md), two scripts | **Failed.** The heap grew by 748 KiB, of 512, and by about 2.7 KiB for each host that had ended. |
| [K632](../bugs/K632.md) | **Failed.** The first grant took 100.7 s, as [T702](../bugs/T702.md) says. |
| K618 | **Failed,** in 2 of 3 runs: see [F906](../leads/F906.md). |

Of 17 earlier workloads in the simulator, 16 reset nobody and broke no promise of safety. `audit-storm-3000` was stopped after 10 minutes. `hot-lease-split-paths` has a p99 of 6.5 s, where its aim is 0.5 s.

## Counts on `8b1d2eee`

Each is the number of cases in which that promise could have broken.

| Promise | Cases | Promise | Cases | Promise | Cases |
| --- | --: | --- | --: | --- | --: |
| S1 | 22,410 | S8 | 487 | C1 to C3 | 7,801 |
| S2 | 44,386 | S9 | 51 | C4 | 5,380 |
| S3 | 245,988 | S11 | 148 | C7 | 100,385 |
| S4 | 150 | S12 | 4,774 | Q1 | 102,223 |
| S5 | 10,688 | F1 | 1 | Q8 | 795,988 |
| S6 | 1,389 | FC's successes | 12 | G1 | 146 |
| S7 | 13,036 | R3, R4 | 13 | G7 | 181 |

## What it did not cover

| Group | Judged, at least in part | Not judged |
| --- | --- | --- |
| Safety | S1 to S12, S15, SC | S13, S14, S16 to S21. S9 with 500 hosts. S7 during changes of disks. |
| Failover | F1, once, with short timers; F13 and FC, but for their times | F2 to F12. FC's drain. |
| Resets | R3, R4, R6, R7, R9, with short timers | R1, R2 and R5 at their limits, R8 |
| Availability | A1, A3, A4, A7 | A2, A5, A6, A8 to A11, AJ, AG |
| Calls, answers | C1 to C4, C6 to C10, C12, C13, Q1 to Q9 | C5, C11 |
| Guests | G1, G3, G4, G6, G7 | G2, G5, G8, room |
| Beyond | XC, XE, X5's reload | The rest: real devices, multipath, libvirt, LVM, packages and speed |

No random run had over 24 hosts, the default timers, sectors of 4 KiB, or a maintenance. The census was read and run with 10 hosts, and still has no model.

Leads that it had no time for:

- What [F202](../bugs/F202.md)'s fix leaves out: a joiner that has every disk, and loses one within a fence time.
- A short silent rollback of a receipt or a definition, which nobody reads back.
- Two holders of `tenure: disk repair`, whose claims do not ripen, after a silent rollback.
- A `tenure-ha` or a rescuer of 0.4.1 that outlives its host's upgrade, beside parked guests.
