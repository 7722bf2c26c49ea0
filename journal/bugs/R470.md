# R470. A `tenure run` that a rescuer started, and that leaves a mount, does not exit while its daemon is away

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_rescuers_run_that_leaves_a_mount_exits_too` in `tests/test_unreported_ends.py`
- **Found by:** a reader who compared the journal with the ledger
- **Known issue:** If the command of a rescued guest ends and leaves a mount while `tenured` is away, its `tenure run` exits only when the daemon is back. Start the daemon, or send the run SIGTERM.

## How it showed

By reading what [T925](T925.md) left, and then in its test.

## Cause

Such a run waits until the daemon has heard that its guest has ended. A new daemon would learn that from the keeper too, but perhaps only after the rescuer had settled a failed start, as in [T884](T884.md).

## Left to try

No fix has been tried. A new daemon could settle no rescue until it has looked at the keeper of each holder that has gone.
