# H17. A wait runs late if the daemon freezes as the request arrives

- **Status:** open
- **Rank:** 4
- **Test:** `test_the_seed_passes[34616]` in `tests/test_open_seeds.py`
- **Found by:** the seeds
- **Known issue:** If the daemon of a host that has not joined freezes just as it is asked for a lease, the refusal can come later than the wait that was asked for. Cancel a call that must end on time.

## How it showed

Seed 34616, the one that fails from 34000 to 37999. A host with no ID was asked to wait 38 s, and its daemon froze for 32.5 s within 20 microseconds. No answer had come 15 s after the wait should have ended.

## Cause

By the trace alone: the wait seems to count from when the daemon woke and took the request. Whether the daemon or the simulator's check is wrong has not been settled.

## Attempts

None.

## Cost

None.
