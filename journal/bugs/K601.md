# K601. An image moves under a writer that `/proc/PID/fd` does not list

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_so_does_one_whose_process_lists_no_descriptor`, `test_and_one_that_only_the_kernels_count_shows`, `test_and_a_loop_device_unless_it_is_read_only`, `test_or_hides_a_device` in `tests/test_image_writers.py`
- **Found by:** a tester of restarts, who wrote none of the code

## How it showed

A service's worker had an image only as a ring's registered file, in a thread's own table of descriptors, or behind a loop device. The holder was killed, and a second host got the image while the worker wrote.

## Cause

The search read only one thread's descriptors, and the process's mappings.

## Fix

It reads every table of descriptors, every ring's list of files, and every loop device's. Where Linux shows a file's count of writers, the daemon asks for that too, which also covers a socket's queue.
[The journal](../image-writers.md) has the options. [S140](S140.md) is what Linux shows on no file server.

## Cost

See the journal.
