# W5. Leaving, stopping or rebooting while one array is down resets the host

- **Status:** fixed
- **Rank:** 4
- **Test:** `Leaving.RenewsOnTheOtherDisksUntilAStuckWriteHasEnded` in `tools/sim/stories/leaving_test.cc`; `leave_while_one_array_is_down` in `tools/san/hidden_outages.py`
- **Found by:** the review of release 0.2.0

## How it showed

With one of three arrays down, a host that held nothing was reset 31 s after `systemctl stop tenured`.

## Cause

The host stopped renewing, and then waited for a write that the kernel would not give back. It may not disarm before that.

## Fix

It stops writing only to the disk that has the stuck write, logs which one that is, and renews on the others until the write has ended. Then it signs off.

The review's story over NVMe now has no reset, and the simulated one fails under the mutation `a-leaver-goes-on-renewing`. The same wait in a host that has yet to join is [W18](W18.md).

## Cost

A stop or a reboot waits for as long as the kernel keeps the write: 600 s with NVMe's defaults, and until the server returns on NFS.
