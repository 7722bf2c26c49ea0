# G10. A pause of the whole machine failed CI

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_a_paused_run_counts_neither_as_passed_nor_as_failed`, `test_a_run_without_a_pause_is_the_only_one` in `tests/test_unpaused.py`
- **Found by:** CI

## How it showed

`test_every_promise_holds_under_load_and_faults` ended with an `IndexError`: all six hosts had been reset, so the next drill had none.

## Cause

The virtual machine that ran CI was paused and resumed in the middle of the test. Its kernel logged `crng reseeded due to virtual machine fork`, its wall clock
leapt 50 s, and for 3.6 s around that every process crawled. The check's own program is each host's watchdog device, and it noted that it had not run for 3.6 s. So the
devices fired, though the feeders' deadlines were 9 s away. With these timers a host is promised to survive a hang of 2 s.

The test took it for granted that its own faults were the only ones. Stopping the check's program for 3.6 s at that point gave the same `IndexError`.

## Fix

The product is unchanged, as are every test's limits, timing, workload and seed. `scripts/unpaused` now runs each suite. If the wall clock shows that the machine was paused,
that run does not count, whether it passed or failed, and the suite starts again. Any other failure is final, and so is a sanitizer's report from any run.

The check also waits for its hosts after the stall, so that such resets end in a verdict and not in a traceback. With its program stopped as above, it reports `stall` as broken.

The tests give the script a made-up wall clock. No real pause was made for them.

## Cost

A suite that meets a pause runs twice. A machine that only slows down, with no leap of its clock, can still fail a test.
