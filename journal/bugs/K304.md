# K304. A user fills the host's will, so root can define no guest

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_users_leave_root_room_for_definitions` in `tests/test_user_limits.py`
- **Found by:** a tester who followed other testers' leads, and wrote none of the code

## How it showed

A user held its 2,048 leases, with long names. Root's definition of 3 KB was refused for lack of room.

## Cause

Anybody's leases had the same right to the will as root's definitions.

## Fix

An unprivileged user's lease is listed only while a quarter of the will's slots, index and sectors stay free.

## Cost

Fewer of users' leases are listed as lost: about 1,450 in a will of 2 MiB. The log and `tenure lost` count the rest.
