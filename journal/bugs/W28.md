# W28. An idle NFS 3 mount with Linux's default slots is not refused

- **Status:** fixed
- **Rank:** 4
- **Test:** `HostQueuesTest.AnIdleTransportIsWokenToShowItsSlots` in `src/platform/disks/host_queues_test.cc`; `idle_nfs_with_default_slots` in `tools/san/queues.py`
- **Found by:** a reading of W23's fix

## How it showed

On made-up files, a mount that was made before the package lowered the setting passed [W23](W23.md)'s check while it was idle. At its next use the host's record would say 65,536, and every host's drain checks would take 1,986 rounds or more.

## Cause

NFS 3 closes its connection after five idle minutes, and Linux shows a transport's slots only while it is connected. The lower setting then stood in.

## Fix

The doctor, and a daemon that is about to join, first ask each such mount's server for its free space, which connects it.

## Cost

They wait up to 2 s for a server that does not answer, and the setting then stands in as before. A daemon that resumes does not ask.
