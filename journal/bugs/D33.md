# D33. A local user can still delay the leases of ended holders

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `test_a_strangers_closed_socket_holds_up_no_lease`, `test_a_socket_that_was_closed_before_the_grant_holds_up_no_lease`, `test_nor_after_a_reload`, `test_nor_if_it_has_taken_anothers_place`, `test_but_it_holds_up_one_that_is_older`, `test_nor_does_one_that_had_no_room_for_its_date`, `test_one_that_is_connected_again_after_the_grant_loses_its_date` in `tests/alone/test_busy_stranger.py`; `test_nor_does_roots_if_it_was_closed_before_the_grant` in `tests/alone/test_named_images.py`; `open_volume` in `tools/san/open_images.py`; `sockets_before_the_first_daemon` in `tools/san/closed_sockets.py`
- **Found by:** the work on D14
- **Known issue:** A local user can delay the leases of ended holders, with sockets to storage ports that it closes after their grants, until TCP gives up, or with a process that is stuck reading another's memory. `tenure status` names the port or the process: end that user's processes. A lease that names a logical volume or a multipath map with `--image` waits for neither, unless one of its own writes may have failed.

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

A socket that was closed before the grant is passed over. Linux does not date a close, so at first each grant noted those that were closed. To list them whenever there was an orphan took the median acquire of 40 hosts on one busy machine to 300 ms, so it listed them only if the count of orphans had changed. Those notes missed three cases:

1. A socket that replaced another between two grants left the count the same.
2. The notes did not outlast the daemon.
3. The wait for root's sockets under a named device did not use them. Nor did a guest's.

Now a BPF program on the tracepoint `inet_sock_set_state` puts the time on each TCP socket as it is closed, and the listing shows it. It is pinned, so it runs while no daemon does. A guest counts from when it came to the daemon.

That left three ways for a socket to have no date. Each is now closed, with a *spare date* in a second map of the tracer's, by the socket's cookie. The kernel keeps that map, so it outlasts any daemon.

| The socket | What dates it |
| --- | --- |
| Was closed or shut down before the tracer started | The boot's first daemon lists every network before it grants anything. If it fails or dies first, the next daemon does. |
| Had no room for a date, which counts against `optmem_max` | The tracer, with a spare date |
| Was closed while a preempted task was inside the program on that CPU, so that Linux skipped it | One of two more copies of the program |

Every later listing also dates what it finds undated. So if all three copies are skipped, the kernel has no memory, or 65,536 sockets have spare dates at once, a socket is awaited only by leases that were granted before a listing could date it.

No date is earlier than the socket's last write. A socket that was only shut down can be connected again, and keeps its cookie. So the tracer deletes its dates at each change of state.
A daemon first makes an empty entry, then lists the socket as closed again, then reads the clock, and fills the entry in only if it is still there. The tracer's own spare dates have other keys, and come first.

The [record of forks](../record-of-forks.md) does not help. A closed socket has no process, and a program could tag it as it is made only by reading the current task, which Linux allows only under the GPL. That was not built.

The lease of a logical volume or a multipath map waits for [its count of openers](../open-count.md), and for sockets only after an error on its own paths. That of any other block device waits only for root's closed sockets to block storage: `test_nor_does_a_strangers_closed_socket` in `tests/alone/test_named_images.py`. Linux 6.1 shows every closed socket as root's.

## Two runs that no host can tell apart

Root holds a bare name. After the grant, a process of user U, in another cgroup, connects to a storage port, hands the socket to a second process, and ends. That one fills the socket and closes it. The holder is killed.

In the first run the second process was the holder, so the lease must stay until the bytes are delivered. In the second it was another of U's, and the lease should move. The closed socket shows only its maker's user and cgroup, which are the same in both.
Nothing notes who wrote to it, and the holder's ledger has no connection in either.

A task that is stuck reading an ended process's memory shows that it has an address space, and not whose that was. With the holder's, it keeps the holder's AIO, and the lease must stay. With another ended process's, it should move.

## Checked

A language model that wrote neither the code nor the argument checked it. Both pairs hold. It kept the bug open for a socket that was closed before the grant, which is now fixed.
A third reader agreed on the pairs, and kept it open. A socket that was closed before the grant is not forced, and the notes missed it in three cases. Those are fixed.
A fourth keeps it open for a socket that was closed before the first daemon since the boot. That is now fixed.
A fifth, who wrote neither, read that fix and the order of its steps, and found no date that could precede a write. It ran nothing. A socket that was closed under release 0.4.1 is dated only at the upgrade, as nothing recorded more. What is left is the two pairs above.

## Cost

Nothing at a grant. Each change of a TCP socket's state on the host runs three copies of some 30 instructions, and a close allocates the date. The spare dates' table takes 1 MiB. The boot's first daemon lists the sockets as it starts.
