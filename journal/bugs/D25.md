# D25. Three smaller holes in the guards

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_third_user_cannot_take_a_share_that_two_offer`, `test_another_host_lets_only_the_two_that_offer_a_share_take_it`, `test_a_third_user_that_offers_a_share_is_told_and_can_take_it_back`, `test_only_its_user_takes_the_offer_of_a_share`, `test_a_user_cannot_present_a_share_that_is_not_on_offer`, `test_a_restart_gives_a_user_no_more_places` in `tests/test_floods.py`; `test_a_reload_takes_the_socket_from_a_group_that_is_no_longer_named` in `tests/test_reload_hazards.py`
- **Found by:** the history does not say

## How it showed

- After a reload, a user at its 2,048 places took 1,635 more.
- Any member could present another user's offer of a share, and so pass a waiting writer.
- A group that `socket_group` no longer named could still connect after a reload.

## Cause

A restored lease was counted without its value. The offer of a share named no user. The inherited socket's group was
changed only if one was named.

## Fix

A grant's note says whether it has had a value, and the socket goes to the daemon's own group if no other is named or
found.

The offer of a share now names its user, in a field that 0.2.0 leaves 0 and ignores there. 0 lets anybody take it. All of
a host's offers of a share rest on one entry, which has room for two users. A third is left out, and its offer returns an error
that says so.

## Cost

The notes of a grant and of a share each have one more field, at the end. An unprivileged user can no longer present a
share on its own host before it is offered. A third user must wait for the others' offers to close. The second user's place is that of
`taken`, so other hosts refuse that user if its offer is made within seconds of its host's taking over the lease as a writer.
