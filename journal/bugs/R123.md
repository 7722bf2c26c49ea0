# R123. A guest that is adopted without `CAP_SYS_RESOURCE` has no mark for its children

- **Status:** open
- **Rank:** 1
- **Test:** `test_an_adopted_guests_child_keeps_its_lease` in `tests/test_proxies.py`
- **Found by:** the work on [T620](T620.md)
- **Known issue:** If a manager with no `CAP_SYS_RESOURCE` adopts another user's running guest, the leases end with that process, even if its child writes on. Give the manager that capability, which root has outside containers.

## How it showed

Such a manager took a lease with `admitted()`. The guest went to the background, and another host was granted the lease.

## Cause

Only that capability lets a process set another user's limits.

## Fix

T620 refuses a new guest. Refusing every hold but the adoption was tried, and an adopted guest could then gain no disk. Refusing the adoption too would leave a running guest with no lease at all. Left to try is for the daemon to set the mark, where it has the capability.

## Cost

None.
