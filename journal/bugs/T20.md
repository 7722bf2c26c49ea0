# T20. A daemon that restarts waives a gone array's drain before it has connected

- **Status:** fixed
- **Rank:** 2
- **Test:** `GoneGuard.IsNotWaivedWhileAHostConnectsToAnArrayThatAnswers` in `tools/sim/stories/gone_guard_test.cc`; `test_status_from_the_disks_waives_no_drain_if_a_new_lun_answers` in `tests/test_maintenance.py`
- **Found by:** tests of the operator's tools

## How it showed

An array was declared gone and came back. A holder with its image there was killed, and its lease rightly stayed `draining`. After
`tenure restart` on its host the lease was granted elsewhere, with writes still in the array. A broken connection did the same.
And with a blank LUN at that address, status from the disks called such a lease `free`.

## Cause

A host waived the drain whenever it had no answer at the address, which is so for a moment at each connection. The ended holder's entry
was then dropped for good. Status from the disks counted only the cluster's own disks as answering.

## Fix

A host waives only once it has had no answer there for 10 s, counted from its start too. Status counts any disk that answers.
Both tests failed without the fix.

A host that alone stays cut off for longer still waives, and so drops its own ended holders' entries. That rests on the operator's word.
To keep them would leave an entry for good after each crash of an unmapped holder, beside an array that really is gone.

## Cost

After a daemon starts, a lease that needs a gone array's drain waits up to 10 s there.
