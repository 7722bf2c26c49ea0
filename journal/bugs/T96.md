# T96. Taking arrays down one at a time opens a dispute about a host that left

- **Status:** open
- **Rank:** 3
- **Test:** `RollingArrays.OpenNoDisputeAboutAHostThatLeft` in `tools/sim/open_bugs/rolling_arrays_test.cc`
- **Found by:** a tester of H15's fix
- **Known issue:** If a host that joined while an array was down leaves while one is down, and its ID's next holder leaves too, then while another array is down each join or reload grants nothing for a fence time, and status from the disks is `unavailable`. Start a host with the ID that the message names.

## How it showed

[H15](H15.md)'s fix caused it. Y joins blind. C goes down, Y leaves, its ID is used again, and that host leaves too. C returns, and later A goes down.
With a fence time of 12 s, a new host's first grant took 15.4 s, and one after a reload 14.2 s, also with [T90](T90.md)'s fix.

## Cause

C keeps Y's tagged record from before it left, as nobody rewrites a free ID's record. The successor's verdict has raised the notice's `highest` above it, and B alone is no majority of successors.

No fix has been tried. B and C show the same records if B's is a stray and Y still runs, so a reader needs a new fact on the disks, such as a notice that names the tag of a claimant that has ended.
