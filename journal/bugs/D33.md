# D33. A local user can still delay the leases of ended holders

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_strangers_closed_socket_holds_up_no_lease` in `tests/alone/test_busy_stranger.py`
- **Found by:** the work on D14
- **Known issue:** A local user can delay the leases of ended holders, with closed sockets to storage ports until TCP gives up, or with a process that is stuck reading another's memory. `tenure status` names the port or the process: end that user's processes. A lease that names a logical volume or a multipath map with `--image` waits for neither, but on older kernels for sockets to block storage.

## How it showed

A stranger filled a socket to a port of Ceph's and closed it. A killed holder's lease waited for it.

By reading, so does it for a task that stays inside a read of another process's memory.

## Cause

Both are just what an ended holder can leave. A descendant of root's can be any user, so the owner proves nothing.

## Attempts

D14 excludes those that can be told apart. A daemon was built that also leaves out a closed socket of any user's but root's. The test
passed. But `test_so_it_does_for_a_descendant_that_looks_just_like_a_stranger` then failed: the lease moved while a killed
descendant's bytes were still to be sent. So it was dropped.

A socket shows only the user and the cgroup of its maker, and in those two tests neither is the holder's. So no rule that waits can
be right in both, and a limit on the wait would free a lease while its bytes are still to be sent. Destroying the socket would be
safe for the lease, but would lose the data of a program that has nothing to do with Tenure.

Left to try is to pass over sockets that were closed before the grant. That would not stop a user who closes one later.

The [record of forks](../record-of-forks.md) does not help. A closed socket has no process, and a program could tag it as it is made only by reading the current task, which Linux allows only under the GPL. That was not built.

A lease that [names its image](../one-lease-for-an-image.md), if that is a block device, waits only for root's closed sockets to block storage: `test_nor_does_a_strangers_closed_socket` in `tests/alone/test_named_images.py`. Linux 6.1 shows every closed socket as root's. Readers of memory are not searched for if the device mapper shows the image closed.

## Cost

None.
