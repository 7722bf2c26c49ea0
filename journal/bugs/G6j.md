# G6j. Any local user can copy a holder's mark, and keep its lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_copied_mark_keeps_no_dead_holders_lease` in `tests/test_false_marks.py`
- **Found by:** the review of release 0.2.0
- **Known issue:** A local user can copy a holder's limit on file locks, and so keep its lease after it has died. The daemon's log names the process: kill it. A lease that names a logical volume or a multipath map with `--image` does not wait for it.

## How it showed

A stranger set its limit to a holder's mark, which `/proc` shows to everybody. The holder was killed, and its lease stayed held.

## Cause

A copy cannot be told from a descendant that has changed its user and its cgroup, as one that `sudo` or a login starts does.

## Attempts

A daemon was built that counts a marked process only if it is root's or the holder's user's. The test passed. But
`test_a_descendant_that_looks_just_like_a_stranger_keeps_the_lease` then failed: the lease moved under a descendant that had logged
in as another user. That is two writers, so it was dropped.

No rule on a process's present state can do better. A stranger can take a new session and have itself adopted by init, and a login
gives a descendant any user and cgroup. Only a record of forks can tell them apart. Two were considered, and not built:

- The kernel's process connector loses forks while the daemon restarts, and whenever a user forks faster than it reads.
- A BPF program on every fork, pinned across restarts, is left to try. It must also account for the children that a client forks
  between taking its mark and being accepted, and a miss gives two writers.

A lease that [names its image](../one-lease-for-an-image.md), if that is a device-mapper device which nobody has open, passes over another user's process that may not open it: `test_nor_does_a_stranger_that_copies_its_mark` in `tests/alone/test_named_images.py`. `test_an_escaped_descendant_that_can_write_keeps_it` shows the other side.

## Cost

None.
