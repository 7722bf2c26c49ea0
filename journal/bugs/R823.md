# R823. A cordoned host cannot change an inactive volume in LVM's shell

- **Status:** open
- **Rank:** 4
- **Test:** `test_also_beside_another_command_or_in_the_shell` in `tests/test_lvm_changes.py`
- **Found by:** a second reader of the fixes, who wrote none of the code
- **Known issue:** On a cordoned host, `lvextend`, `lvrename` and `lvremove` of an inactive volume fail with "error -221" in LVM's shell. Run them as commands, or on another host.

## How it showed

It is the rest of [T634](T634.md), and was found by reading.

## Cause

lvmlockd does not say which command wants a lock, or whether it is for an activation. The library goes by the command lines on its host, and a shell's shows no command.

## Fix

In part. Only the commands that have the group's lock file open now count, so one in another group no longer stands in the way.

That shows which process asks, but not what was typed in a shell. Granting a shell the lock would let its `lvcreate` activate volumes on a cordoned host.
Left to try: ask lvmlockd's own socket for the command's name.
