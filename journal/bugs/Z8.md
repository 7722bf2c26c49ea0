# Z8. A device that is quickly mounted again has no lease for 5 s

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_quick_remount_does_not_wait_for_the_next_round` in `tests/alone/test_shared_mounts.py`
- **Found by:** tests of libvirt and images

## How it showed

A shared device was unmounted, and mounted again within 0.4 s. Another host asked over a second later and was granted it, in 5 of 5 tries.

## Cause

`tenure adopt --follow` saw the old mount's lease, which was about to end, and looked again only after 5 s.

## Fix

After each change of the table it looks again in 100 ms, and then at twice the distance each time. The moment that remains is [V86](V86.md)'s.

## Cost

Up to six more looks at each shared mount after a change.
