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

It reads the clock after its calls. A call that gets no answer or a server's error, or that the library had to repeat, begins every node's time again, and that is checked once more just before an order. So an outage of etcd counts too, though the server's cache goes on answering lists.

The first fix counted any refusal, and any call of 10 s. A tester showed that one of those a minute stopped every reset.
