# T1082. A `tenure run` that is interrupted as it starts a guest frees the lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_the_guest_keeps_the_lease_of_a_run_that_was_killed_before_its_command_ended`, `test_so_does_one_that_a_background_process_starts_after_its_run_has_gone`, `test_and_one_that_libvirtd_was_starting_when_the_command_was_stopped` in `tests/test_started_guests.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

`tenure run vm -- virsh start vm` got SIGTERM while libvirtd prepared the guest, or SIGKILL before its command had ended. The guest then ran on two hosts.

## Cause

Only `tenure run` looked for guests, and only once. libvirtd goes on with a start whose virsh has gone, and has no file for its first steps.

## Fix

The keeper now marks the named guests, and waits for them. After a failure, it first asks `virsh domid` about each named guest that has no QEMU, until that runs or is inactive. No answer counts as a start.

It does not ask a libvirtd whose hook it runs under, which would be a deadlock. A script that abandons its virsh and succeeds has only asked a service, as in [R100](R100.md).

## Cost

A failed command that names a stopped guest pays a call of virsh, and keeps its lease while libvirtd hangs.
