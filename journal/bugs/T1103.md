# T1103. An `uncordon` that Ctrl-C has ended lands later, and undoes a newer `cordon`

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_cordon_stays`, `test_the_lost_lease_is_not_forgotten` in `tests/test_interrupted_commands.py`
- **Found by:** a tester of the operator's commands, who wrote none of the code

## How it showed

Just after a reload, an `uncordon` waited and was ended. A `cordon` on another host then succeeded, and 2 s later its host was granted new leases. `tenure lost --forget` also took effect seconds after its Ctrl-C.

## Cause

That of [U4](U4.md), whose fix left these commands out.

## Fix

`cordon` and `uncordon` are errands like the others. Once the daemon has the lease on the cordons, it writes only if its client still waits. A later command needs that lease, and so lands later.
A request to forget is cancelled when its client goes.

## Cost

None.
