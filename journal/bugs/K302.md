# K302. A client that keeps crashing the daemon gets the host reset

- **Status:** fixed
- **Rank:** 3
- **Test:** `SpentRings.OutlastAClientThatCrashesEveryDaemonInMidPulse` in `tools/sim/stories/spent_rings_test.cc`; `test_a_daemon_that_is_short_of_slots_serves_no_client_until_it_has_drained` in `tests/test_crash_loops.py`
- **Found by:** a tester of other testers' leads, who wrote none of the code

## How it showed

An unprivileged user crashed each daemon as it sent a pulse. The host was reset after 45 s, on healthy disks.

## Cause

A crash with a pulse in flight costs that slot until the disk has drained, and each crash started the check again, as in [H60](H60.md).

## Fix

A daemon that finds three slots spent on too many disks drains for them urgently. Until then, or for half the expiry at most ([T703](T703.md)), it serves no client, and renews only once in a quarter of its expiry. So whatever a client can do to a daemon, it cannot use up the ring.

Kills from outside still can, and so can a client if a drain takes longer: [R300](R300.md).

## Cost

After three such crashes, requests wait for a drain check: 2 s, or the cluster's `--drain`. A daemon that dies during that check may be away for up to as much less, and at most 8.5 s less.
