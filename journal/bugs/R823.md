# R823. A cordoned host cannot change an inactive volume beside another command, or in LVM's shell

- **Status:** open
- **Rank:** 4
- **Test:** `test_also_beside_another_command_or_in_the_shell` in `tests/test_lvm_changes.py`
- **Found by:** a second reader of the fixes, who wrote none of the code
- **Known issue:** On a cordoned host, `lvextend`, `lvrename` and `lvremove` of an inactive volume fail with "error -221" in LVM's shell, or beside an LVM command that could activate a volume. Run them alone, or on another host.

## How it showed

It is the rest of [T634](T634.md), and was found by reading.

## Cause

lvmlockd does not say which command wants a lock, or whether it is for an activation. The library goes by the command lines on its host, and a shell's shows no command.

## Fix

None was tried. Granting the lock when in doubt would let a cordoned host activate volumes. Left to try: have lvmlockd say which locks will outlast their command.
