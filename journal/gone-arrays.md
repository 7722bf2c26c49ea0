# An array that is gone for good

With an array lost and no spare LUN, a lease whose last holder may have written there could never move. Only the operator
can know that the array will not write again, so there is a command to say so.

- **A flag in the marks, cleared by a repair.** The board holds only facts that stay true, and a host that had not heard of the repair
  would go on waiving the drain of the new array. It would have needed a second round of acknowledgements.
- **Replace the disk with none.** Built. The declaration takes a copy number, as a repair does. The old disk is then never used again,
  and a later repair is admitted only once every live host has heard of it, which is when the last of them stops waiving.

My first plan had a field for the copy number that is gone. But a declaration that is cut short can land late, after a repair
has given that number to a real disk. Declarations now take odd numbers and disks even ones, and there is no new field.

The likeliest mistake is an array that is powered up again, whose paused guests resume. A host that sees the old disk answer therefore
waives nothing. That does not help a host that reaches the array's images but not its lock LUN.

## A repair gives up the old array too

After a repair, drain checks go to the new array. A guest that still wrote to the old one could then overlap its successor.

- **Go on draining the old array.** Every host loses its address within minutes, and the guests may stay for days.
- **Refuse while any host reaches the old disk,** as `gone` does. Operators would unmap that one LUN, and leave the images.
- **Refuse while a host reaches it and a lease names it.** Built. Unmapped leases name every disk, so a default cluster needs `--vacated`.

Asking every host takes two renewals. At first each repair waited for that, and a story then reset a host that lacked another disk and needed
the new one. So a daemon that knew the old disk at the same address goes by the renewals that it can already read. That misses a path
which was moved on one host under two renewals ago. No check can see an old array whose address every host has dropped.
