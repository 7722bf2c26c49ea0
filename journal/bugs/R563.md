# R563. A new LUN loses its guard if its adder ends before any host with a volume learns of it

- **Status:** open
- **Rank:** 2
- **Test:** `test_and_its_adder_shuts_down` in `tests/test_lvm_changes.py`
- **Found by:** the work on R540
- **Known issue:** `tenure run --image` can get a LUN that `vgextend` added, once that host or its `lvmlockd` has ended, if every host with an active volume has had its `lvmlockd` stopped. So it can if the host died within `vgextend`, and none of them sees the LUN. Keep `lvmlockd` running, and show the LUN to every host first.

## How it showed

It is the rest of [R540](R540.md).

## Cause

Only `lvmlockd` follows the group's LUNs, and the adder lists a new one only after LVM has added it. systemd restarts an `lvmlockd` that is killed, so the first case takes an operator's stop.

## Fix

[R522](R522.md)'s list and R540's lasting share were built, and each needs a live `lvmlockd` on one side. No host that runs one can grow its volume onto the LUN while the writer has it.
Left to try: the taker of a whole LUN reads its label, and refuses one of a shared group. But a guest can write such a label on its own LUN.
