# T883. After a relay, an unprivileged or cordoned giver cannot take its image back

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_so_it_can_by_a_giver_with_fewer_rights_than_the_presenter` in `tests/test_relays.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

Root's presenter was cancelled after it had won a part of the offer. A user's take-back was then refused, and so was root's on a cordoned host.

## Cause

The [relay](T680.md) is another host's offer, in its presenter's name.

## Fix

Whoever may take the bundle's first lease may present a relayed part: see [T922](T922.md). A cordon admits every part of a take-back.

## Cost

None.
