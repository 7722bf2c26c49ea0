# K797. One old pod with a finalizer keeps a node's kubelet down

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_pod_that_has_ended_keeps_no_taint` in `tests/test_kubernetes_controller.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

A pod had been deleted by force and had failed, but stayed for its finalizer. The returned node's taint was never lifted.

## Cause

The controller waited for every pod that was being deleted.

## Fix

It waits only for pods that a kubelet could still run, and its log names one.
