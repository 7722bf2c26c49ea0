# T634. A cordoned host cannot extend, rename or remove an inactive volume

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_cordoned_host_can_change_an_inactive_volume` in `tests/test_lvm_changes.py`
- **Found by:** a second tester of the connectors, who wrote none of the code
- **Known issue:** On a cordoned host, `lvextend`, `lvrename` and `lvremove` of an inactive shared volume fail with error -221. Run them on another host.

## How it showed

Each command failed with "lock failed: error -221".

## Cause

lvmlockd asks for a command's passing lock just as for an activation's, which a cordon must refuse.

## Fix

Admitting volumes' locks while the metadata's is exclusive was considered. But `lvcreate` and `lvconvert` then activate volumes on a cordoned host. Left to try: tell those by the slots that they write.

## Cost

None.
