# K205. Two spellings of one network disk are both granted

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_network_disk_has_one_writer_however_it_is_spelt`, `test_an_address_that_may_be_only_a_server_is_refused` in `tests/test_image_spellings.py`; `NetworkDisks.EachSpellingHasTheIdentityThatAGuestTakes` in `src/images/network_disks_test.cc`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

Two hosts ran `tenure run --image` for one NBD export, one by the server's address and one by its name. Both wrote it.

## Cause

A command's address was its identity, letter for letter. Only libvirt's code dropped the server, in two places that differed. Even there, an export with no name went by its server's spelling.

## Fix

`src/images/network_disks.h` names a network disk for everybody. It drops the server and the transport, and an export with no name goes by its port. What shows no disk is refused.

A text such as `gluster://a/b/c` can be a URL or an identity. It then stands for both: the second is an alias, as in [K206](K206.md). That is also the lease that release 0.4 takes, so both releases keep each other out.

## Cost

One more lease for a disk that is given by its URL. Exports with no name on one port of two servers count as one image: a needless refusal is the lesser harm. `nbd://WORD` is refused.
