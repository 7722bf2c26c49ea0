# A608. A second `lvmlockctl --drop` turns a mounted volume's exclusive lock into a share

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_drop_turns_no_exclusive_activation_into_a_share` in `tests/test_lvm_changes.py`
- **Found by:** a tester of 0.5.0, in two guests with the stock lvmlockd

## How it showed

A volume was shared through one drop, and later activated alone and mounted. After a second drop another host shared it, and both wrote to its file system.

## Cause

When lvmlockd released an exclusive lock that had been a leftover share, that was taken for the end of a command's passing lock, and the share was restored.

## Fix

The share is restored only if no command that could activate a volume ran when the lock was asked for.

## Cost

After a drop, a command such as `lvchange --addtag` leaves a shared volume's lock exclusive, until `lvchange -asy` is run for it.
