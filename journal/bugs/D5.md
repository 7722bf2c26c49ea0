# D5. A lease that returns to a host reads that host's stale cache

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_lease_that_returns_to_a_writer_shows_it_what_was_written_meanwhile`, `test_a_lease_that_returns_to_a_reader_shows_it_what_was_written_meanwhile` in `tests/alone/test_page_cache.py`; `test_a_command_reads_the_device_that_it_names_afresh` in `tests/test_stale_cache.py`
- **Found by:** the review of release 0.2.0
- **Known issue:** A holder can read stale data from a block device that its host had only read before, if neither the lease nor the command names that device. Name the lease for the device, or open it with `O_DIRECT`.

## How it showed

Hosts A, B and A each added one to a byte, and the sum was 2. With a device that neither the lease nor the command names, the
first test was seen to fail without the fix.

## Cause

Linux keeps a device's clean pages while anything has it open.

## Attempts

Devices that a lease or a command names are dropped at the grant. The daemon now also drops those that it writes back when a
holder ends, which covers every writer, named or not.

What is left is a device that was never named and only read, by a holder or by anything else. Dropping every device at each grant
would close that, but it must open each of thousands of devices, empties running guests' caches, and lets one stalled array hang
every grant on the host.

## Cost

A holder that fails drops the clean pages of every unmounted device on its host, so other programs that read through the cache
read them again.
