# R540. A new LUN loses its guard if no host with an active volume learns of it

- **Status:** open
- **Rank:** 2
- **Test:** `test_and_even_if_the_others_run_no_lvmlockd` in `tests/test_lvm_changes.py`
- **Found by:** the work on R522
- **Known issue:** `tenure run --image` can get a LUN that `vgextend` added, once that host has gone, if every host with an active volume has had its `lvmlockd` stopped. So it can if the host died within `vgextend`, and none of them sees the LUN. Keep `lvmlockd` running, and show the LUN to every host first.

## How it showed

It is the rest of [R522](R522.md). The only host with a volume had no `lvmlockd`, and the adder stopped the group.

## Cause

Only `lvmlockd` follows the group's LUNs, and the adder lists a new one only after LVM has added it. systemd restarts an `lvmlockd` that is killed, so the first case takes an operator's stop.

## Fix

R522's list was built for this, and covers hosts that run `lvmlockd`. No such host can grow a volume onto the LUN while the writer has it.
Left to try: the taker of a whole LUN reads its label, and refuses one of a shared group. But a guest can write such a label on its own LUN.

## Cost

None.
