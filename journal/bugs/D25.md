# D25. Three smaller holes in the guards

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_third_user_cannot_take_a_share_that_two_offer`, `test_only_its_user_takes_the_offer_of_a_share`, `test_a_user_cannot_present_a_share_that_is_not_on_offer`, `test_a_restart_gives_a_user_no_more_places` in `tests/test_floods.py`; `test_a_reload_takes_the_socket_from_a_group_that_is_no_longer_named` in `tests/test_reload_hazards.py`
- **Known issue:** If two unprivileged users on one host offer shares of one lease at once, any member of the socket's group can present that share, and so become a reader ahead of a waiting writer. No two writers can follow. Put only trusted services in the group.

## How it showed

- After a reload, a user at its 2,048 places took 1,635 more.
- Any member could present another user's offer of a share, and so pass a waiting writer.
- A group that `socket_group` no longer named could still connect after a reload.

## Cause

A restored lease was counted without its value. The offer of a share named no user. The inherited socket's group was
changed only if one was named.

## Attempts

A grant's note says whether it has had a value, and the socket goes to the daemon's own group if no other is named or
found.

The offer of a share now names its user, in a field that 0.2.0 leaves 0 and ignores there. 0 lets anybody take it. All of
a host's offers of a share rest on one entry, which has room for one user. With two it says 0, since either's handover
would otherwise fail. That case is what is left.

## Cost

The notes of a grant and of a share each have one more field, at the end. An unprivileged user can no longer present a
share on its own host before it is offered.
