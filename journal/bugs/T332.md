# T332. A watcher never hears of a leader behind a gate that it has not seen open

- **Status:** fixed
- **Rank:** 2
- **Test:** `Gates.HideNoLeaderFromAWatcher` in `tools/sim/stories/growth_test.cc`
- **Found by:** tests of gates and crowds

## How it showed

The watcher dropped a ring from an ID that it did not know to be open, and went on showing no leader. No release had this.

## Cause

It took its own view of the gates for the cluster's.

## Fix

A ring shows that its ringer's gate is open.
