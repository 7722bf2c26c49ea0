# T966. A rescued libvirt guest that is destroyed while the daemon is away keeps its lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_qemu_that_ends_as_a_new_daemon_settles_it_frees_its_lease`, `test_so_does_one_whose_rescue_is_settled_by_the_hook_at_its_end` in `tests/test_rescue_remainders.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

Under real libvirt, in 2 of 3 stories. It is what [R422](R422.md)'s fix leaves.

## Cause

By reading: while the settling waits for the taker, the dead QEMU's ward reserves the grant again. The rescue is settled, and nobody gives that grant back.

## Fix

The daemon gives back a grant that a taker has handed back, once its rescue is settled. That also covers a guest which is stopped before `tenure-ha` has settled it, so that the hook does. That case needs no restart of the daemon, and no race in its test.

## Cost

The grant lasts for up to 1 s after the settling.
