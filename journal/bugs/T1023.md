# T1023. Autostart boots a lost guest from an old definition, on the base of its snapshot

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_it_does_not_start_on_the_base_of_its_snapshot`, `test_nor_on_any_other_image_until_it_is_forgotten` in `tests/test_libvirt_stale_starts.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A guest with autostart migrated, and got a snapshot. After a power cut, its first host started it before `tenure-ha` did, and it wrote the base.

## Cause

Every start by libvirt counted as an operator's word on the guest's disks.

## Fix

Once a lost guest's start has its leases, it reads the lost definition. It is refused if it would write a backing file of that. With autostart set it may write no image that the guest did not write then, which covers a block copy too.
Without autostart, other images are taken as meant, since a manager may name one volume differently on each host.

## Cost

One more request to the daemon for each start. A guest with autostart that was lost while changing needs `tenure lost --forget` even for a start by hand.
