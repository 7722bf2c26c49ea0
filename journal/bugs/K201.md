# K201. A call that has one name twice frees another holder's lease

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_call_may_not_know_two_leases_by_one_name` in `tests/test_bundles.py`; `test_no_sequence_of_requests_harms_roots_leases_or_leaks_one` in `tests/test_request_sequences.py`
- **Found by:** a tester who followed other testers' leads, and wrote none of the code

## How it showed

An unprivileged user took an image called `db` and the lease `db` in one call, and released `db` once. Root took `db`. When the user's process ended, the daemon released root's grant, and another host was granted it.

## Cause

Repeats were sought among the host's leases, and not among the names by which the client knows them. A release went by the name alone.

## Fix

Such a call is refused. A client's release also names its generation to the node, so a mistake in the books cannot end another writer's grant. A seeded fuzz of a user's requests checks that root's leases stay as they were, and that none leaks.

## Cost

None.
