# K802. After a short stall, Pacemaker does not fence a dead node for 15 minutes

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_the_agent_lists_the_nodes_through_a_stall` in `tests/test_certain_fences.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

A node died, and two arrays stalled for 14 s just as Pacemaker missed it. Pacemaker tried once, and left it unclean.

## Cause

The agent's `list` failed after 3 s of a stall, which Pacemaker takes for a device that cannot fence.

## Fix

`list` and `monitor` ask again for 45 s while the disks cannot say.
