# T1088. A suspended guest is published again if a second disk stalls, and is booted when its host dies

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_does_it_get_one_while_the_other_disks_stall` in `tests/test_libvirt_pauses.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

As in [T1020](T1020.md), with a stall of 8 s on a second disk while the publisher waited.

## Cause

The publisher took a status that did not come for an offer that had opened.

## Fix

It waits until it has seen the offer. So does the call that [suspends the guest](R446.md).

## Cost

While the daemon or most disks are away, `virsh suspend` can take 14 s to return.
