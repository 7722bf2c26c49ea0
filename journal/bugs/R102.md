# R102. A command that succeeds with a write unanswered gets no drain

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `test_a_command_that_succeeds_with_a_write_unanswered_keeps_the_lease` in `tests/test_uncovered_writers.py`; `test_so_is_one_that_has_connected_to_a_lock_disks_port`, `test_and_one_whose_server_the_host_has_only_now_logged_in_to` in `tests/test_uncovered_writers.py`; `Peers.MayEachHaveConnectedToALockDiskThatIsBehindAUnixSocket` in `src/daemon/clients_test.cc`; `test_a_name_with_image_disks_drains_after_a_failure_that_its_command_ignored`, `test_an_unmapped_name_drains_the_array_of_a_device_that_has_failed` in `tests/alone/test_read_only_flags.py`; `open_multipath_map`, `failed_write_on_nvme` in `tools/san/open_images.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** If a command exits with 0 before a write of its own has been answered, that write can land after the next grant. That is not so if its `--image` is a block device or a network disk on a known array, or if it had connected to one of storage's usual TCP ports or to that of one of its host's servers. Nor is it for a write to a block device or a cluster file system. Name the image, or have the command `fsync`, collect every completion, and fail if they do.

## How it showed

A command sent a write to a stalled array, and exited with 0. Another host was granted the lease during the stall.

## Cause

Success is taken for the command's word that its writes have ended. Linux reports an uncollected write to nobody else.

## Fix

A `tenure run` was built that drains after every command. The test passed. But `test_a_clean_end_frees_the_lease_while_one_array_is_stalled` then failed: while one array of three was down, no command
with an unmapped lease could free it, though it had written nothing. The cluster must go on with a majority, so it was dropped.

In both tests an array falls silent, and then a command exits with 0. They differ only in what that array has received, which it alone knows. A limit on the wait would bring the late write back.

So the holder's ledger notes each TCP port that it connects to. Its image disks drain after its success only if one is a usual port of storage, or that of a lock disk, an iSCSI session, an NVMe controller or a file server that the host has: `test_a_command_that_has_connected_to_a_storage_port_is_drained`. That covers real arrays' clients in user space.
The first test's array is behind a Unix socket, which looks like any service's, as in [R100](R100.md).

A command whose image is a network disk on a known array is drained too, whatever its port: `test_so_is_one_whose_image_is_a_network_disk`. To drain for every lease that names its disks was [tried and dropped](R103.md).

A lease that names a block device waits for [its openers](../open-count.md), and so for an uncollected request. It drains if a path's count of errors has moved since the grant, or if nothing counts them.
Any other lease drains after any failed request in the kernel's log, if its holder has opened a device for writing, or its host has a writable cluster file system.
An unmapped one drains only the arrays that those devices may be on. So it waits for a silent array only if nothing shows that they are elsewhere.
Counts of errors would spare some of those drains, but nothing says at the grant which devices to count.

## Two runs that no host can tell apart

An array falls silent. A command that holds a bare name sends one message to a Unix socket, or to a port of no server that its host knows, and exits with 0.

In the first run that was the array's socket, and the message was a write, so the lease must stay until the array answers again. In the second it was a log's, and the lease must move, since the cluster goes on with a majority.
The host sees the same calls in both, and the bytes have left it. Only the silent array knows what it has received.

## Checked

A language model that wrote neither the code nor the argument checked it. That pair holds. A second did not: a failed write through the kernel, under a lease with no known image disks. That case now drains.

A third reader kept it open. The pair holds only if the address is not that of a lock disk's server, which the daemon knows. Such a connection now drains.
A fourth found that the ports were read only as the daemon started, and that a lock disk's Unix socket is known too. The ports are now read again as a holder ends. Linux 6.1 cannot note who connects to a Unix socket, so on a host with a real watchdog and such a lock disk every holder drains.
The same reader then read those changes. What is left is a peer that the host knows nothing of, and the pair covers that.

A first fix was taken out again: the lab's and the black box's clients wrote their images through the lock disks' ports, so each of their releases took 2 s. They stand for guests on block devices, so the stand-in array now serves them on a second port. On nbdkit, on qemu-nbd and from another machine they still drain.
To tell from the socket that every request was answered was thought through, and not built. TCP counts only bytes, and one segment can hold several requests, so it would take a parser of NBD in BPF.

The expected failure connects to a lock disk's own Unix socket under a stand-in watchdog, where it stands for a socket that the daemon does not know.

## Cost

Such a command ends 2 s later, and waits while one of its lease's image disks is away. While the kernel logs failed requests, so does an unmapped lease whose holder has opened a shared device for writing.
