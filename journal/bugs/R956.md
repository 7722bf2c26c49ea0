# R956. A guest with no mark outlasts its lease if the keeper is killed

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_command_that_only_asks_a_service_is_refused` in `tests/test_run_endings.py`
- **Found by:** a tester of the fixes, as a lead, and the fixer of [T1142](T1142.md)

## How it showed

Another host got the lease while the guest wrote. `tenure run` had said that the daemon keeps the leases.

## Cause

Such a QEMU has no mark, so only the keeper follows it. Before [T1082](T1082.md)'s fix, `tenure run` did that itself, and it was a kill of `tenure run` that freed the lease. A kill of the keeper alone did not.

## Fix

The set-up is refused: `tenure run` takes `virsh start` and its kind for [a service's command](../../docs/reference/commands.md#commands-that-ask-a-service), and names the lock manager as the remedy.

A script that calls virsh is not seen, and nor is one that calls any other service. That is [R100](R100.md), with `test_a_guest_that_has_no_mark_keeps_the_lease_of_a_killed_keeper`. The keeper still waits for such a guest, and an image's lease stays while its QEMU has it open.

## Cost

`--allow-service` is needed to go on as before.
