# R340. A reset can come before its alert, or with none

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_the_alerts_pass_their_unit_tests` in `tests/test_monitoring.py`
- **Found by:** a reader of the manual

## How it showed

The manual admitted that with a fence time under 20 s, a reset could come before its warning. Under `promtool`, a hung daemon raised no alert with the default timers either.

## Cause

The rules ran every 5 s, and `TenureDaemonDown` waited a fixed 10 s. It also needed `tenure_up 0`, which a hung daemon yields only after 5 s, when the scrape has timed out.

## Fix

The two rules that warn of a reset run every second. `TenureDaemonDown` counts a failed scrape of a host that had joined, and waits at most half the expiry.
`TenureNotScraped` also warns if scrapes are too far apart for the timers.

## Cost

A host that dies, or whose metrics server does, raises `TenureDaemonDown` for up to two minutes.
