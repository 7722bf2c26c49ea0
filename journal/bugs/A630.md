# A630. A test expects a free name after a death that no host watched

- **Status:** fixed
- **Rank:** 5
- **Test:** `test_who_tells_a_dead_hosts_draining_lease_from_a_held_and_a_free_one`, `test_who_calls_no_name_free_that_waits_for_a_death_which_nobody_watched` in `tests/test_cluster_health.py`
- **Found by:** the first of those, in CI

## How it showed

An array and a host die together, just after the only other host has joined. `tenure who` then showed a name that nobody had held as draining. With 30 copies side by side, 22 failed.

## Cause

The dead host's last pulse was older than its judge's first. A judge cannot rule out a long rollback before its own first pulse, so its verdict left a [doubt](../hidden-holders.md). A request for that name would wait for the dead array, and `who` said so.
That is the documented rule. The test was older than the rule, and left it to chance which pulse came first.

## Fix

The test was wrong, and the product is unchanged. The test now waits until both hosts have been watching, and asserts all that it did. A second test has a death that nobody watched: `who` must call the name draining, and a request must wait.

A judge could instead be sure if its first pulse came within the time to ripen of the dead host's last. That was not built, as it looks unsafe. The last pulse may reach the judge from a slow disk, while a long rollback of the other erases both a grant under leave and the dates of that leave. That is from reading, and was not modelled.

## Cost

The test takes 6 s longer. Users still pay for the rule: if an array and a host die within a renewal of the start of every other host, leases that name no disk wait for that array. Release 0.5.0 granted them.
