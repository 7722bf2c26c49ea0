# K212. Generations fall after the runbook's restore of every disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredBackups.LetNoGenerationFallHoweverManyMaintenancesTheyMissed`, `RestoredBackups.LetNoneFallThoughTheWallClockIsUnset` in `tools/sim/stories/restored_backups_test.cc`; `test_a_host_joins_no_revision_that_starts_below_one_that_it_has_seen` in `tests/test_restored_backups.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

The disks were backed up, and had a maintenance. Later every host stopped, the backup was restored, and a maintenance ran. The next generation was 40,085,016 below the last.

## Cause

A maintenance set its floor 2<sup>45</sup> above what the disks showed. So two runs from the same backup gave the same floor.

## Fix

The new floor is the old one, plus 4 for each microsecond since that was set. So the floors of all revisions lie on one line, whichever backup each was made from, and the line rises faster than any host's clock. An old format has no date, and joins the line that `format` starts on.

Adding the elapsed time to the fixed step was considered first. It fails once two maintenances have followed the backup: they took two steps, and the restored disks take one. No pace pays for a step that can be taken twice a minute.

Two kinds of run still leave the line, since generations could otherwise fall with no backup of every disk:

| Run | Floor |
| --- | --- |
| The wall clock is behind what the disks show, or the format is old | At least the old step of 2<sup>45</sup>, or 2<sup>48</sup> |
| A disk is left out | At least one leap of 2<sup>42</sup> above the hosts' clocks, which a host with a wrong clock may have taken. The line covers that 17 days after the last maintenance. |

For a backup from before one of those, each host [remembers](K215.md) the highest floor that it has joined at, and refuses a lower one. A maintenance on that host starts from what it remembers. What is left is [R500](R500.md).

## Cost

A maintenance on all disks now relies on its wall clock for what a restored majority hides. It gets past that unless the clock is behind by three quarters of the time since the last maintenance, and yet is later than the backup, or the backup hides a host's leap to a wrong clock within 17 days of the last maintenance. The step covered both. They are now part of [H19](H19.md).

A clock that is far ahead costs up to 2<sup>50</sup> generations for each run.
