# T57. The doctor passes a host whose ID is taken, and two remedies are wrong

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_host_id_that_another_host_has`, `test_the_address_of_a_disk_that_has_been_replaced` in `tests/test_doctor_settings.py`; `test_a_disk_that_missed_it_needs_only_a_repair` in `tests/test_upgrade.py`
- **Found by:** tests of the operator's tools

## How it showed

A host with another's `host_id` stayed `joining`, and its doctor found no problem. For one disk that had missed the upgrade from 0.1, the doctor and
status from the disks advised stopping every host, though a repair was enough. For a disk that was restored to before its last repair, all three
tools asked for a new address that did not exist.

## Cause

The doctor looked neither at the daemon's state nor at the list of hosts. The first remedy did not ask what format the other disks had. A restored
disk and a replaced one have the same label, and the second remedy covered only one of them.

## Fix

The doctor's check `membership` fails if other hosts have the wanted ID or every ID, and warns of any other daemon that has not joined. The remedies name `tenure disk repair`.

## Cost

None.
