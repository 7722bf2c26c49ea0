# T882. A guest that has shut down is restarted if a mount keeps its lease when its host dies

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_while_a_mount_keeps_its_lease` in `tests/test_ended_guests.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

An unrelated volume was mounted while the guest's script ran. `tenure run` exited with 0, and a later death of the host booted the guest.

## Cause

The keeper waited for the mount, and nobody told the daemon that the command had ended.

## Fix

`tenure run` does so before it exits.

## Cost

It caused [T925](T925.md) and [T965](T965.md), and left [T962](T962.md). Their fixes leave [R162](R162.md).
