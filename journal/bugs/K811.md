# K811. One array's death stops all grants for as long as a heavy load lasts

- **Status:** open
- **Rank:** 4
- **Test:** `test_the_loss_of_an_array_stops_no_load_that_the_fleet_was_carrying` in `tests/slow/test_fleet_limits.py`
- **Found by:** a stress test of 0.5.0, on real processes
- **Known issue:** If the arrays were nearly full, the loss of one can stop every grant until the load falls, and a failover then takes two minutes. Keep the arrays under half full, and vote a dead one out.

## How it showed

800 hosts were granted 200 new names a second, on arrays of 5 ms and 10,000 IOPS. A minute after one array died, nothing was granted. Release 0.4.1 granted every request.

## Cause

It is inferred, and not traced. Claims that ripen take two ballots, so the arrays get a queue. No host is then quick enough to survey, and pulses overtake their read-backs ([K812](K812.md)). Each claim then needs a census too, and gives up after it has loaded the arrays.

## Left to try

Put surveys and censuses before new claims, do each once for the fleet, and refuse a claim that cannot finish before it costs any I/O.
