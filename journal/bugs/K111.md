# K111. A plain release waits for no child

- **Status:** no fix possible
- **Rank:** 1
- **Test:** `test_a_child_keeps_the_lease_after_a_plain_release` in `tests/test_uncovered_writers.py`; `test_so_does_one_from_a_pooled_thread_that_now_has_a_scope_of_its_own` in `tests/test_scopes.py`
- **Found by:** a reader of the journal, who wrote none of the code
- **Known issue:** Under a bare name or a network disk, a call of `release` frees the lease while a child still writes. So does `offer`, and the end of a scope whose writer was started from inside another thread's scope. Name the image, or wait for the child first, or start it in the lease's own `with` block or `Guard`.

## How it showed

[K1](K1.md) and [J3](J3.md) each admitted a case: a child that runs on after a call of `release`, and one that a pooled thread started before it entered a scope of its own.

## Cause

Nothing tells which of a program's leases a process serves.

## Fix

The second is fixed: a thread that has children as it enters a scope hides none. One that starts another scope's writer from inside its own still does.

For the first, a library was built whose every release waits for the children, if the program has no other lease. The test passed. But `test_a_helper_may_outlive_a_plain_release` then failed:
the released manual gives those very steps as the way to start a helper that outlives its lease, which then stayed for good. So it was dropped.

A second library waited likewise, as the default beside which such helpers would get a flag. `test_a_child_may_wait_for_its_parents_lease` then failed too: the child waited for the lease, and the lease for the child. So would a program
whose child was a stand-by or a daemon, with no error from any call. It was dropped. The brief does not force this one: the released manual does.

A lease that names a file or a device [stays while anything has that open for writing](../image-writers.md), after a release and before an offer: `test_a_child_that_has_the_image_open_keeps_it_after_a_call_of_release`
and `test_a_program_gets_no_offer_while_its_child_has_the_image_open` in `tests/test_image_writers.py`. A child that opens it only later is [R100](R100.md).

## Two runs that no host can tell apart

A program takes `vm`, starts a child that reads a pipe, and calls `release`. Both runs make the same system calls until the host has had to decide.

| | The child | The host must |
| --- | --- | --- |
| 1 | Later writes what `vm` stands for | Keep the lease until the child has ended |
| 2 | Is a stand-by that later asks for `vm` itself, or a helper that never ends | Free the lease, or that waits for good |

They are `test_a_child_keeps_the_lease_after_a_plain_release` and `test_a_child_may_wait_for_its_parents_lease`. No refusal separates them either, as it would fall on both.

So it is for a network disk: the kernel sees only a socket, and not which of a server's disks it writes. So it is, too, for a child that a thread starts inside its own scope: it may serve that scope or another's.

## Checked

A language model that wrote neither the code nor the argument checked it. The runs are the same up to the release, and any bound on the wait fails the first. Asking every program to say which it means would break those that follow the released manual. It stands for bare names and network disks only.

## Cost

A pooled thread with an older child holds up other threads' scopes with its later ones too.
