# T922. Once an offer has been relayed, any user can take its image

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_of_other_presenters_only_the_givers_user_can` in `tests/test_relays.py`
- **Found by:** a tester of the holders' fixes, who wrote none of the code

## How it showed

A stranger presented root's name and was refused. It then presented the image alone, and was granted it.

## Cause

[T883](T883.md)'s first fix let anybody win a relayed part, and so relay it in its own name.

## Fix

A presenter that is refused a part may take it only after winning a ballot for the first lease, which it stops short of the grant.

## Cost

One more ballot, for a user that follows another user's relay.
