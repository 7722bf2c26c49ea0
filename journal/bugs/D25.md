# D25. Three smaller holes in the guards

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_restart_gives_a_user_no_more_places`, `test_only_its_user_takes_the_offer_of_a_share` in `tests/test_floods.py`; `test_a_reload_takes_the_socket_from_a_group_that_is_no_longer_named` in `tests/test_reload_hazards.py`
- **Known issue:** Any member of the socket's group can present the generation of another user's share, and so become a reader ahead of a waiting writer. No two writers can follow. Put only trusted services in the group.

## How it showed

- After a reload, a user at its 2,048 places took 1,635 more.
- Any member could present another user's offer of a share, and so pass a waiting writer.
- A group that `socket_group` no longer named could still connect after a reload.

## Cause

A restored lease was counted without its value. The offer of a share names no user. The inherited socket's group was
changed only if one was named.

## Attempts

A grant's note says whether it has had a value, and the socket goes to the daemon's own group if no other is named or
found. The offer of a share is still open to all.

## Cost

A grant's note has one more field, at its end.
