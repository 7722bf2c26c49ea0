# S651. With an array down, one slow answer as a host dies stops grants until its verdict

- **Status:** open
- **Rank:** 4
- **Test:** `OneSlowAnswer.AsAHostDiesStopsNoGrantWhileAnArrayIsDown` in `tools/sim/open_bugs/one_slow_answer_test.cc`
- **Found by:** a tester of [R524](R524.md)'s fix, who wrote none of the code
- **Known issue:** If an array takes over 0.25 s for an answer just as a host dies, and another array is down or fails within 20 s, nothing is granted until that host's verdict. In the second case, leases that name no image disks then wait until the failed array is back. Name each lease's image.

## How it showed

Four real hosts, and one array took 0.3 s a request for 1.5 s as one of them lost power. With another array down, every survivor still refused new names 33 s later.
If that one died 20 s afterwards, unmapped leases were still refused at 97 s. It showed 6 times of 6, and in none of 7 controls. Release 0.4.1 granted them.

## Cause

By reading, `Pulses::read_back` skips a disk after one slow answer, and `LossWatch` counts the skip as a gap. The dead host then seems to have fallen silent around a gap, as in [S402](S402.md).

## Left to try

Skip read-backs only once a disk has given several slow answers in a row.
