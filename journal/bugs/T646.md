# T646. `can-stop` says yes just after the daemons have reloaded, and grants then fail for 30 s

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_grants_go_on_after_a_yes_that_follows_an_arrays_restart` in `tests/test_can_stop.py`
- **Found by:** a second tester of the operator's tools, who wrote none of the code

## How it showed

Every host reloaded, or an array restarted. `can-stop 2` agreed ten seconds later. With that array stopped, no lease was granted until a fence time after the reload.

## Cause

With a disk down, a grant believes the wills only on connections that are a fence time old. The disks were `ok` long before.

## Fix

The status says how long each connection has to go, and `can-stop` waits for that. Its own host's word is enough, as peers take that too.

## Cost

A yes can take a fence time.
