# A602. A node that loses its state folder and its name in one crash passes for fenced

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_renamed_node_with_no_state_folder_does_not_pass_for_fenced` in `tests/test_certain_fences.py`
- **Found by:** fixing [K741](K741.md)
- **Known issue:** If a node crashes, and comes back under another hostname with an empty or restored `/var/lib/tenure`, or a new board, every fence of its old name succeeds while it runs. Set `name` in `tenure.toml` on nodes that have no lasting local disk.

## How it showed

In the lab, with no state folder, the renamed host takes a new node lease, and a fence of its old name succeeds.

## Cause

Only the host's own note says that the two names are one machine.

## Left to try

Put the firmware's UUID of the machine in the node lease's listing, and refuse a new name while a lost one has it. Or have the unit pass the manager's own name for the node.
