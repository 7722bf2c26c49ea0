# T1162. The revert of a suspended guest kills it, and is refused its own leases

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_revert_of_a_suspended_guest_outwaits_a_long_drain` in `tests/test_libvirt_reservations.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, the revert failed after 6.5 s with the guest shut off. That took `--drain 5`, or an image disk that was away for 4 s. Since the fix of [R445](R445.md), a restart of the daemon did it too.

## Cause

The daemon takes an ended QEMU's offers back for no process, and drains them. A start waits beyond 6 s only for a holder that has exited, and did not take process 0 for one.

## Fix

It does.

## Cost

A start that is refused a lease which this host holds for no process waits 30 s, and not 6 s.
