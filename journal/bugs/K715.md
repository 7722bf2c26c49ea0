# K715. With a disk voted out, the runbook's rescue can only erase every guest's definition

- **Status:** fixed
- **Rank:** 2
- **Test:** `SecondLostArray.LeavesTheGuestsIfTheFirstWasVotedOut`, `SecondLostArray.LeavesTheGuestsOnTheOperatorsWord` in `tools/sim/stories/after_changes_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

Array 2 was voted out, a host died, array 1 was lost, and array 2 came back. `maintain --keep-lost --without 1` called the disks a backup, and only `--forget-lost` went on. No host could run first.

## Cause

`may_have_lost_a_hosts_writes` counted the disk that was out as one on which a host could have renewed. And its guess could not be overruled.

## Fix

It counts only the disks that vote, by the newest step in the marks and pulses.

With no vote, two arrays that failed in turn leave the same bytes as one that failed and one that was restored. So that is still refused, and the refusal names `--none-restored`, with which the guests are kept. It does not overrule what the machine remembers. Letting `--keep-lost` do that was rejected: scripts give it every time.
