# U4. Ctrl-C does not stop `disk gone` or `disk repair`

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_the_array_is_not_declared_gone`, `test_the_disk_is_not_adopted` in `tests/test_interrupted_commands.py`; `Interrupted.NoArrayIsDeclaredGone`, `Interrupted.ARepairStopsInItsDrainCheck`, `Interrupted.ARepairStopsAsItFillsTheDisk` in `tools/sim/stories/interrupted_commands_test.cc`
- **Found by:** the review of release 0.2.0

## How it showed

The command died without a word, and seconds later the array was declared gone, so that its drains were waived. A repair likewise
went on, and dropped the old disk.

## Cause

Nothing tied the daemon's errand to its client.

## Fix

The daemon drops the errand within 0.1 s of the client's going, or after the batch of filler that is in flight. It looks once more just
before it posts the marks. After that it finishes, since other hosts may have acted on them. The real tests failed without the fix.

## Cost

A program that asks for either must keep its client open until the answer.
