# Where all or none is decided

`Client::acquire_all` first ran in the client, as a series of ordinary calls. The lab uses `AsyncClient` and
the simulator has no client library at all, so `"together": true` would have needed the same logic twice more.

| Place | For | Against |
| --- | --- | --- |
| The library, as a state machine | No change to the daemon | A client that freezes or dies in mid-wait holds some leases, is killed for them at expiry, and costs them a drain |
| The daemon, over `Node` | One round trip; one class for the daemon, libvirt's wards and the simulator | The node holds leases that no session knows of |

We chose the second, as `Together`. The order of names was kept. Holding nothing while waiting would block
nobody, but a call for two busy leases might then never find both free. That was not tried.

Putting it under the simulator's seeds cost one false alarm. A frozen daemon's grants are booked when it thaws, but
its releases were booked at once. Until then only clients released, so the order had never mattered. In seed 8622
a lease that was given back was booked as released before it was granted.
