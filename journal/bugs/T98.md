# T98. With a long `drain`, three write errors leave a host no margin

- **Status:** open
- **Rank:** 4
- **Test:** `SparedSlots.LeaveAHostItsMarginForAStall` in `tools/sim/open_bugs/long_drains_test.cc`
- **Found by:** a tester of T87's fix
- **Known issue:** If `--drain` is over two renewal intervals, a host whose renewals meet errors three times in a row holds the next one back until shortly before its expiry. That stops jobs with `--notice`, and a short stall then resets the host. Keep `--drain` within two renewal intervals, or use `patient` timers.

## How it showed

With `fast` timers and `--drain 40`, three renewals each met 0.5 s of write errors. `tenure run --notice 8` was then stopped on healthy arrays, and a stall of 8 s reset the host.

## Cause

[T87](T87.md)'s fix keeps the last slot back even while the disk takes writes. Without it, errors alone reset half of a fleet, so it stays.

## Fix

None yet. Left to try: use the last slot once the drain check's probes have succeeded for a while, or refuse such a `drain`.

## Cost

None.
