# K801. The Kubernetes controller resets healthy nodes as an outage of the network ends

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_node_gets_its_whole_time_after_an_outage_that_a_call_sat_out`, `test_a_call_that_fails_or_ends_late_counts_as_an_outage` in `tests/test_kubernetes_controller.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

Every node lost the API server for 65 s. Four came back, and the fifth was reset 7 s later.

## Cause

The controller read its clock before a call that the library retried through the whole outage, and dated the silences by that.

## Fix

It reads the clock after its calls. Any call that fails or takes over 10 s begins every node's time again, and that is checked once more just before an order. So an outage of etcd counts too, though the server's cache goes on answering lists.
