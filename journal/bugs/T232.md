# T232. Any user's share, or a request that fails, takes a lost guest off the list

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_reader_takes_no_guest_off_the_list` in `tests/test_lost.py`
- **Found by:** a tester of lost leases and `tenure-ha`
- **Known issue:** A lost guest is not restarted if any user first takes its lease, even as a reader, or asks for it together with one that is busy. Nothing logs that. Have backups and other readers check `tenure lost` first, and not wait for a guest's lease.

## How it showed

User 65534 took and released a share of a lost guest's lease. The guest left the list with its definition, although only root may forget one. A `tenure run` of two leases did the same, though it was refused because the other was busy.

## Cause

Every ballot that is won writes the receipt, unless it is a rescue's.
