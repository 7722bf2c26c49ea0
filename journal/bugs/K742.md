# K742. A kubelet runs under an out-of-service taint with the other effect

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_no_kubelet_is_admitted_under_a_taint_of_either_effect`, `test_an_operators_taint_counts_whatever_its_effect` in `tests/test_kubernetes_controller.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

An operator tainted a dead node with the effect NoSchedule. It booted, was admitted and ran its pod. When it lost its network, Kubernetes deleted the pod by force and started it elsewhere, which gave two writers.

## Cause

Tenure matched the taint's key and effect. Kubernetes's collector of pods goes by the key alone.

## Fix

Any taint with that key holds the kubelet back, and keeps the controller from resetting the node. The controller lifts only its own, also when an operator's lies beside it.
