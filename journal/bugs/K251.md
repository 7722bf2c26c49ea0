# K251. A silent outage before a restore causes no check-ins

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoreSigns.IncludeAnOutageThatBreaksNoConnectionUntilItEnds`, `RestoreSigns.IncludeAnOutageThatTheDaemonMissed` in `tools/sim/stories/restore_signs_test.cc`
- **Found by:** a tester of trust and restores, who wrote none of the code

## How it showed

All three arrays went silent for 8 s, as in a power loss, and came back without the last grant. A rival was granted the lease 0.3 s later, and both holders ran for 18 to 25 s.

## Cause

An outage was timed from when the connections broke, and a silent one breaks them only as it ends. A daemon that was down across the outage did not time it at all.

## Fix

Each link times an absence from the last request that the disk answered. A new daemon times it from its host's last renewal. It is part of [the one wait](../one-probation.md).

## Cost

A daemon that was away for over 5 s grants nothing for two renewals. If every daemon was, and a host has just died, that is a fence time: see [U20](U20.md).
