# D5. A lease that returns to a host reads that host's stale cache

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_lease_that_returns_to_a_writer_shows_it_what_was_written_meanwhile`, `test_a_lease_that_returns_to_a_reader_shows_it_what_was_written_meanwhile` in `tests/alone/test_page_cache.py`; `test_a_command_reads_the_device_that_it_names_afresh` in `tests/test_stale_cache.py`
- **Found by:** the review of release 0.2.0

## How it showed

Hosts A, B and A each added one to a byte, and the sum was 2. That reproducer now passes. The reader's test was seen to fail
without the fix.

## Cause

Linux keeps a device's clean pages while anything has it open.

## Fix

Devices that a lease or a command names are dropped at the grant. That left a device that nobody names, and that anything on the
host had read. So before the daemon sends a grant of any other lease that has an image, or of a share, it drops the pages of every
device that is not mounted.

Dropping pages first sends the dirty ones, which blocks on a stalled device. Such a device has this host's writes without the
lease, so it is not the new holder's. It is left after a second, and skipped for as long as that call is stuck.

## Cost

The median of 400 acquires was 2.0 and 3.5 ms, against 0.35 and 0.63 ms without it, with 65 loop devices and a load of 130 on 32
cores. It grows with the number of devices. Other programs lose their cached pages of those devices. Guests' leases and
exclusive ones with no image disks pay nothing. Leases that are named for a device pay since T36.
