# P21. With a long `drain`, a stall soon after two errors resets a host early

- **Status:** open
- **Rank:** 4
- **Test:** `RationedSlots.LeaveAHostItsMarginForAStall` in `tools/sim/open_bugs/rationed_slots_test.cc`
- **Found by:** a check of the promises
- **Known issue:** With a `drain` over 2 s, a host whose renewals meet errors twice within that time makes no renewal for 10 s (`fast` 5.3 s). Status shows it as silent, or the cluster as `unavailable`, and a stall that begins meanwhile is ridden out for up to that much less. The `patient` timers leave more room.

## How it showed

On real processes with `--drain 30`, every array failed twice for 1 s, and stalled 8 s later. All six hosts were reset 25 s into the stall, where R1 promises 30 s.

## Cause

It is what is left of [T98](T98.md). A slot whose write failed is lost for a whole drain check, so a host that has lost two pauses between pulses, to make the rest outlast 30 s of errors.
It cannot know that the errors are over without risking a slot.

## Options

Four spare slots must span 30 s, so no pause under 7.5 s will do. A ring with a slot for each second of errors would need no pause.
