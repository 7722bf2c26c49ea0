# A607. `lvmlockctl --drop` frees the lock of a volume that is being activated

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_and_that_of_a_volume_which_it_has_yet_to_activate` in `tests/test_lvm_changes.py`
- **Found by:** a tester of 0.5.0, in two guests with the stock lvmlockd

## How it showed

The group was dropped while `lvchange -aey` checked a thin pool. Its lease went, the command went on, and another host activated the pool too.

## Cause

At a drop lvmlockd releases each lock. A volume's was kept only if its device was there already. [K209](K209.md) looked for a command at work only when the metadata's lock was exclusive, and an activation shares it.

## Fix

Any release of the metadata's lock looks for a command at work. The volumes' locks that are released after it stay until those commands have ended.
