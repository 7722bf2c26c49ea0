# D3. `tenure run` releases under processes that the daemon would wait for

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_descendant_in_a_containers_pid_namespace_keeps_the_lease`, `test_a_service_that_was_handed_the_socket_keeps_the_lease` in `tests/test_run_endings.py`
- **Found by:** the review of release 0.2.0

## How it showed

An orphan in a container's PID namespace, or a service that had been handed the socket, ran on after the release. The first test
was seen to fail without the fix.

## Cause

`run` took having no children for the end, and its release overrode the daemon's conditions. It could not see the socket close,
since it has the socket too.

## Fix

The command gets a stand-in socket, with the real one in flight in its queue. The keeper (D7) sees the stand-in hang up, and the
daemon sees the real one stay open if both are killed. A second connection would have met D26 again.

Every run now sends `Flush`. The daemon refuses it if a process of another PID namespace is in the cgroup or bears the mark, and
`run` then leaves the leases to it. Processes of the run's own namespace are left to the keeper, so marks that collide in deep
nesting cannot make runs wait for each other.

## Cost

Each run ends with one search of `/proc`. A run that waited for such a process makes no offer, and drains. A daemon of 0.2.0 does
not search, so there only the socket counts. A copied mark (G6j) in another PID namespace can now delay a run that ends normally.
