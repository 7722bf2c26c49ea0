# L19. Status shows a lease as ending after its offer has returned

- **Status:** open
- **Rank:** 3
- **Test:** `test_status_on_a_host_with_no_id_shows_an_offer` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** While a disk is being replaced, status can show a lease that has just been offered as `ending`, with the right holder and generation. Ask again.

## How it showed

Seed 9304608, the only failure among 100,000 from 9300000. A disk had been wiped and repaired, and the giver had another disk in its place. A host that
had no ID was asked for its status after the offer had returned, and said that the lease waited for its holder's writes.

## Cause

Not traced. That is the entry that the giver writes just before its offer.

## Fix

None has been tried.

## Cost

None.
