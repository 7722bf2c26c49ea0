# K772. After a maintenance, the first host to join takes the others' guests

- **Status:** fixed
- **Rank:** 3
- **Test:** `Placer.WhatWasFoundBeforeAMaintenanceHasNotWaitedSince` in `src/ha/fleet_test.cc`
- **Found by:** a tester of 0.5.0

## How it showed

The runbook stops `tenured`, and leaves `tenure-ha` running. The first host to join started the guest of one that joined 3 s later, and one of its own then fitted nowhere.

## Cause

The time that a guest's own host has to join was counted from when the placer first found the estate, which was before the maintenance.

## Fix

A placer that finds an estate to be older than its own host's membership begins anew. It goes by the host's uptime, so it compares no two hosts' dates. It fetches a view whenever it sees a mark lapse, as its client rides out a leave unseen.

## Cost

One more read of the table of hosts.
