# K13. A holder that has been dead for 25 s is described exactly as a live one

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_every_answer_says_that_a_holder_is_silent`, `test_who_tells_a_dead_hosts_draining_lease_from_a_held_and_a_free_one` in `tests/test_cluster_health.py`; `SilentHolders.AreToldFromThoseWhosePulsesNobodyHereHasRead`, `SilentHolders.LoseTheirLeasesWhenTheRefusalSaid`, `UnseenHolders.KeepANameFromBeingShownAsFree` in `tools/sim/stories/silent_holders_test.cc`
- **Found by:** the history does not say

## How it showed

`who` and `run` gave the same words before a host's death and after it, so a takeover looked hung. `who` exited with 0, as for a held lease, for a dead host's draining one. It said `free` of a name that no host would grant.

## Cause

Only status's table of hosts had ages. `who` had one exit status for every state but `free`. And status did not ask about the holders that a blind host cannot rule out, as a ballot does.

## Fix

Each holder in an answer carries its host's silence and the time until the lease can move. A host has fresh pulses only of its own block of IDs, so a refusal reads the holder's pulses first if it seems late.

For a draining lease `who` exits with 3. With 0 a script takes the guest for running, and with 1 it takes the image for free while writes may land.

A name that waits for an unseen holder's drain is `draining`. Status from the disks cannot tell that, as it is each host's own state.

## Cost

In a large fleet most refusals take one more round trip, to read one sector. A first version read the whole ring from a majority, and left the request in its queue meanwhile, whose bid then began to judge the holder. That took 26 reads. They wait at most 0.25 s for it, and on slower disks say nothing of silence.
