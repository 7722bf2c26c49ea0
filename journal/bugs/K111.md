# K111. A plain release waits for no child

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_child_keeps_the_lease_after_a_plain_release` in `tests/test_uncovered_writers.py`; `test_so_does_one_from_a_pooled_thread_that_now_has_a_scope_of_its_own` in `tests/test_scopes.py`
- **Found by:** a reader of the journal, who wrote none of the code
- **Known issue:** A call of `release` frees the lease while a child still writes, unless the lease names an image which that child has open. So does `offer`, and the end of a scope whose writer was started from inside another thread's scope. Wait for the child first, or start it in the lease's own `with` block or `Guard`.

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

Where there is evidence, a release now waits: a lease that names its image stays while a process that began under it has that open for writing. See `test_a_child_that_has_the_image_open_keeps_it_after_a_call_of_release`, which replaces a test of the opposite.
An offer cannot, as a paused QEMU keeps its image open.

## Cost

A pooled thread with an older child holds up other threads' scopes with its later ones too.
A worker that keeps an image open from one grant to the next must be older than the grant. A program with children pays one walk of `/proc` for each release of an image.
