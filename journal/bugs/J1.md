# J1. The expiry spares a process that has outlived its scope

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_the_expiry_kills_such_a_process` in `tests/test_scopes.py`
- **Found by:** tests of K1's fix

## How it showed

A child outlived its `with` block, and so kept the lease. The host lost two disks and expired, and the child ran on until the reset, against promise S12.

## Cause

The expiry passed over a client whose grants were all ending. Until [K1](K1.md), nothing ran under those.

## Fix

A grant that waits for processes counts as held.

## Cost

The program that left the block is killed too, on a host that is about to be reset.
