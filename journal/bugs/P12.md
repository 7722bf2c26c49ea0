# P12. A host never joins on slow arrays

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_host_joins_on_slow_arrays` in `tests/test_late_joins.py`
- **Known issue:** A host cannot join while the arrays take about 1.5 s or more for a request (1 s on disks formatted for 3,000 hosts). It keeps trying, and joins once they are quicker. Restart no hosts meanwhile.

## How it showed

One simulated host starts on arrays that are slow, but within the manual's 2 s, with no other fault. It had not joined after 20 minutes at 1.5 s on disks for 800 hosts, or at 1 s for 3,000.
With four hosts it takes 25 s at 1.5 s, and never ends at 1.9 s: a real host had not joined after 110 s. `f5355df` fails alike at 4 and 800 hosts.

## Cause

`Joiner::try_for` gives a claim up half the expiry after it has armed, which is 19 s, so that it can disarm in time. A claim takes about a dozen round trips, and reads the whole table.
Each try spends an epoch of some ID, and peers then declare a host dead that never joined.

## Attempts

None.

## Cost

None so far.
