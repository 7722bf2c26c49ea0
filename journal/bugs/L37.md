# L37. A reload takes a copy that has the last renewal, or does not answer yet, for its disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_copy_that_has_the_last_renewal_is_refused`, `test_so_is_one_that_has_just_been_made_of_a_disk_that_works`, `test_so_is_an_address_that_does_not_answer_yet`, `test_a_host_is_led_back_from_a_blank_disk_and_leaves_it_blank` in `tests/test_reload_moves.py`
- **Found by:** tests of the operator's tools, as [L25](L25.md)

## How it showed

A disk was copied since the host's last renewal, or after its array had stopped, and a reload led the host to the copy. So did one to an address that began to answer only afterwards.
Drain checks then went to the new array, and a dead holder's write on the old one could land after a takeover.

## Cause

The check of [L34](L34.md) read only what the disk already had, and passed over a disk that did not answer.

## Fix

A new address must answer. If it has the header of the disk that the host has renewed on, it must prove to be that disk: by the WWID that the header names, or by showing a probe that the
vetted program writes at the old address. Otherwise the reload is refused, and the daemon goes on as it was.

If the old address leads to another disk, as when a move to a blank LUN is taken back, it gets no probe, and the last pulse decides as before. A disk that is unshared, replaced or gone is exempt.

## Cost

A reload can no longer give a disk an address that does not answer. Nor can it follow a disk whose header names no WWID once its old address has stopped working: that disk must be zeroed and repaired,
with guests running. Until then, a server's name that resolves to a new IP address makes every reload fail, upgrades too.
