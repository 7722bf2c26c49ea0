# R102. A command that succeeds with a write unanswered gets no drain

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_command_that_succeeds_with_a_write_unanswered_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** If a command exits with 0 before a write of its own has been answered, that write can land after the next grant, unless the command had connected to one of storage's usual TCP ports, or its `--image` is a network disk on a known array. Have it `fsync`, collect every completion, and fail if they do.

## How it showed

A command sent a write to a stalled array, and exited with 0. Another host was granted the lease during the stall.

## Cause

Success is taken for the command's word that its writes have ended. Linux reports an uncollected write to nobody else.

## Fix

A `tenure run` was built that drains after every command. The test passed. But `test_a_clean_end_frees_the_lease_while_one_array_is_stalled` then failed: while one array of three was down, no command
with an unmapped lease could free it, though it had written nothing. The cluster must go on with a majority, so it was dropped.

In both tests an array falls silent, and then a command exits with 0. They differ only in what that array has received, which it alone knows. A limit on the wait would bring the late write back.

So the holder's ledger now notes a connection to one of storage's usual TCP ports, and only such a command's image disks drain after its success: `test_a_command_that_has_connected_to_a_storage_port_is_drained`. That covers real arrays' clients in user space.
The first test's array is behind a Unix socket, which looks like any service's, as in [R100](R100.md).

A command whose image is a network disk on a known array is drained too, whatever its port: `test_so_is_one_whose_image_is_a_network_disk`. To drain for every lease that names its disks was [tried and dropped](R103.md).

## Cost

Such a command ends 2 s later, and waits while one of its lease's image disks is away.
