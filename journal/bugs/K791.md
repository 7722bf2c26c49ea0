# K791. A short stall during a boot keeps the kubelet down for good

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_admission_asks_again_while_tenure_cannot_say` in `tests/test_kubernetes_controller.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

Two arrays stalled for 8 s just after a node had got its lease. `admit` said that the host lacked it, and failed. Nothing started the kubelet again.

## Cause

A status with a `problem` lists no leases, and `admit` took that for "not held".

## Fix

It asks again while the daemon is away or its status has a problem.
