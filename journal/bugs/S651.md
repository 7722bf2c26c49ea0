# S651. With an array down, one slow answer as a host dies stops grants until its verdict

- **Status:** fixed
- **Rank:** 4
- **Test:** `Ripening.TakesNoLongerIfOneAnswerIsSlowAsAHostDies` in `tools/sim/stories/ripening_test.cc`
- **Found by:** a tester of [R524](R524.md)'s fix, who wrote none of the code

## How it showed

Four real hosts, and one array took 0.3 s a request for 1.5 s as one of them lost power. With another array down, every survivor still refused new names 33 s later.
If that one died 20 s afterwards, unmapped leases were still refused at 97 s. It showed 6 times of 6, and in none of 7 controls. Release 0.4.1 granted them.

## Cause

`Pulses::read_back` skipped a disk after one slow answer, and `LossWatch` counted the skip as a gap. The dead host then seemed to have fallen silent around a gap, as in [S402](S402.md).

## Fix

Read-backs are skipped only on a disk that is slow, which takes three slow answers in a row.

## Cost

Each host sends an array that becomes slow two more reads of one sector.
