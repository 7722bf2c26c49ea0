# G10. A pause of the whole machine failed CI

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_paused_run_counts_neither_as_passed_nor_as_failed`, `test_a_run_without_a_pause_is_the_only_one`, `test_a_pause_pardons_no_other_test` in `tests/test_pauses.py`
- **Found by:** CI

## How it showed

`test_every_promise_holds_under_load_and_faults` ended with an `IndexError`: all six hosts had been reset, so the next drill had none.

## Cause

The virtual machine that ran CI was paused and resumed in the middle of the test. Its kernel logged `crng reseeded due to virtual machine fork`, its wall clock
leapt 50 s, and for 3.6 s around that every process crawled, the disks' too. The check's own program is each host's watchdog device, and it noted that lag. So the
devices fired, though every daemon renewed with 2.8 s or more to spare. With these timers a host is promised to survive a hang of 2 s. The record has no pings, so it does not show that the feeders sent theirs.

The test took it for granted that its own faults were the only ones. Stopping the check's program for 3.6 s at that point gave the same `IndexError`.

## Fix

The product is unchanged, as are every test's limits, timing, workload and seed. If the wall clock shows that the machine was paused during a pytest test, that run of that test does not count,
whether it passed or failed. It runs once more, and that is final. So **any failure of a test that met a pause, even an earlier one, becomes a warning**. Any other failure is final.
A fixture that tests share, as the soaks' is, does not run again, so its outcome counts.

A first form discarded the whole suite's run. A review refused it, as one pause would pardon a failure from minutes before. Another accepted this one.

The check also waits for its hosts after the stall, so that such resets end in a verdict and not in a traceback. With its program stopped as above, it reports `stall` as broken.

The tests give pytest a made-up wall clock. No real pause was made for them.

## Cost

A test that meets a pause runs twice. A machine that only slows down, with no leap of its clock, can still fail a test. So can a lag of some seconds in the check's own program,
whose devices then fire with timely pings unread. Counting those as timely would be more lenient, as it cannot tell when they came.
