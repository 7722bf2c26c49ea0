# T966. A rescued libvirt guest that is destroyed while the daemon is away keeps its lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_qemu_that_ends_as_a_new_daemon_settles_it_frees_its_lease` in `tests/test_rescue_remainders.py`
- **Found by:** a tester of guests, who wrote none of the code
- **Known issue:** If a guest is destroyed just after its rescue, while `tenured` is away, its own lease can stay held. `tenure leave` is then refused, and the guest is booted if that host dies.

## How it showed

Under real libvirt, in 2 of 3 stories. It is what [R422](R422.md)'s fix leaves. The test skips a run that misses the race.

## Cause

By reading: while the settling waits for the taker, the dead QEMU's ward reserves the grant again. The rescue is settled, and nobody gives that grant back.

## Fix

None was built. Have `settle_as_of` release a grant that is reserved when it ends.

## Cost

None.
