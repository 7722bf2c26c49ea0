# P20. Status calls hosts silent that renew on time

- **Status:** fixed
- **Rank:** 3
- **Test:** `SilentHosts.AreNotThoseThatRenewInSpareSlots`, `SilentHosts.AreNotThoseOnSlowDisks` in `tools/sim/stories/silent_holders_test.cc`
- **Found by:** a check of the promises

## How it showed

With `--drain 30`, every array failed twice for 1 s. For the next 30 s, 5 of 20 calls of `tenure status` named running hosts as silent.

On arrays that take 1.5 to 1.9 s a request, up to 2 reports in 12 did the same. And with 24 hosts, up to half of them ran out of time, so that `who` gave no answer.

## Cause

If over 8 hosts looked late in the first slot, a report read only the second as well. Both were waiting for a drain check.

On slow disks most hosts look late in the first slot, so nearly every report made that further read. The seconds that its reads took then counted as the hosts' silence.

## Fix

No host is shown as late before its whole ring has been read, and silences are as of the start of those reads. On slow disks a report allows for one pulse in the second slot,
and reads further only for hosts that are late even so.

## Cost

While reads take over 0.25 s, a dead host is shown as silent up to 5 s later, and ages are up to that much too small.
