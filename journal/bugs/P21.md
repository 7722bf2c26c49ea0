# P21. With a long `drain`, a stall soon after two errors resets a host early

- **Status:** fixed
- **Rank:** 4
- **Test:** `RationedSlots.LeaveAHostItsMarginForAStall` in `tools/sim/stories/long_drains_test.cc`
- **Found by:** a check of the promises

## How it showed

On real processes with `--drain 30`, every array failed twice for 1 s, and stalled 8 s later. All six hosts were reset 25 s into the stall, where R1 promises 30 s.

## Cause

It is what is left of [T98](T98.md). A slot whose write failed is lost for a whole drain check, so a host that has lost two pauses between pulses, to make the rest outlast 30 s of errors.
It cannot know that the errors are over without risking a slot.

## Fix

Four spare slots must span 30 s, so no pause under 7.5 s will do. Instead a host lengthens its span by the pause, as soon as most of its disks have lost a slot.

## Cost

With a `drain` over 2 s, waits for unseen hosts are 10 s longer, and so is the failover of a host that dies within a drain of such errors. It still shows as silent during the pause.
[R303](R303.md) does the same for `--fence`.
