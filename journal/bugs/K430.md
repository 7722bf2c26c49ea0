# K430. A death can fall between two scrapes, and raise no alert

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_death_is_still_named_once_its_id_is_used_again` in `tests/test_death_metrics.py`
- **Found by:** a tester of the reports, who wrote none of the code

## How it showed

A host rebooted into its own ID. `tenure_dead_host` named it for 2 s, and five of six deaths were never scraped.

## Cause

The metric came from the ID's present record.

## Fix

The roster keeps the last 32 dead hosts whose IDs have been taken. It keeps only one whose record it read at or after the verdict, as an earlier copy cannot show that the host did not leave. The judge always has. Such a series also has an `epoch`, as one host can die twice with one ID.

## Cost

None.
