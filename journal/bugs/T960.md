# T960. A job that waits on a guest's own host is given its lease in the middle of a revert

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_job_that_waits_on_the_same_host_gets_no_lease_in_a_revert`, `test_nor_does_another_guest`, `test_nor_a_command_that_wipes_its_volume`, `test_nor_one_that_adds_a_partition_to_it` in `tests/test_libvirt_reservations.py`; `ReservedGrants.PassOnlyToTheInvited` in `tools/sim/stories/reserved_grants_test.cc`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

With `tenure run --wait` queued on the same host, `virsh snapshot-revert` killed the guest and failed. A job on another host did no harm.

## Cause

A [kept grant](R423.md) passes on as a rescue does: `Leases::taker_of` picks the first privileged request in the queue.

## Fix

A grant that is kept for a revert passes only to an invited request. The daemon invites only wards, and none that is another guest's or a command's on a volume or a pool: those now say whose they are.

## Cost

One more field in a request for a process. It left [R472](R472.md).
