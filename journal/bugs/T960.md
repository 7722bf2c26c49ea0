# T960. A job that waits on a guest's own host is given its lease in the middle of a revert

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_job_that_waits_on_the_same_host_gets_no_lease_in_a_revert` in `tests/test_libvirt_reservations.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** If a job of root's on a guest's own host waits for one of its leases, a revert ends the guest and then fails. End such jobs first, or revert again when they have ended.

## How it showed

With `tenure run --wait` queued on the same host, `virsh snapshot-revert` killed the guest and failed. A job on another host did no harm.

## Cause

A [kept grant](R423.md) passes on as a rescue does: `Leases::taker_of` picks the first privileged request in the queue.

## Left to try

No fix has been tried. Mark the requests of the revert's own processes, and let `taker_of` pass such a grant only to those.
