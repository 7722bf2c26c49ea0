# Ambushes

40,000 seeds with disks that forget had passed, yet reading the code showed a double grant and two
owners of one host ID. Both reproduced as stories. So the seeds were weaker than their count suggested,
and mutation measured by how much: with 3,000 seeds each, 37 of 105 mutations went unnoticed. Among
them was the audit after a reconnection, the main defence against a disk that forgets.

The harm needs two hosts whose majorities share only the forgetful disk, and a rival that acts before
any other host has noticed the loss. Independent random faults almost never line up like that.

| Option | Result |
| --- | --- |
| A story for each survivor | Exact, but it tests only the schedule that was thought of. Two stories first passed with their defence removed because a write left earlier than assumed, and one stopped reaching its read when waiters learned to queue. |
| A drill that fixes the cast and draws the timing | Found the double grant at seed 11 and the two owners at seed 84, with their fixes removed. |

The drill came first, and stories cover what it does not reach.

Generations needed more. They tick with the clock, so a takeover a fence time later is above the dead
host's whatever was read. Those mutations stop the tick first, and the tree must pass with only that
change.
