# F907. A certain fence can be refused for a node that died with its lease

This is a lead, of rank 3. It showed for one death in four random runs on real daemons, and seven directed runs did not repeat it. It errs on the safe side.

A node took its lease 5 ms after joining. Its daemon restarted 18 s later, as three `tenure fence --certain` were ordering its reset. It was reset, and all three exited with 2:
"has since run as ID 4 without its node lease". No later boot had begun. This may be the one refusal in 23 that was seen under a cluster manager.

By reading, `prove_the_loss` takes a boot for the lease's holder only if `joined_at <= lost.generation`. But `joined_at` is an estimate: the last pulse's generation clock, less its age.
That clock is set forward from peers', and in this run hosts' clocks differed by up to 70 ms. A step after the grant then dates the join later than the grant. `tenure-node.service` always asks within moments of the join.

If so, the refusal lasts until that host boots again or its ID is reused, and a manager cannot fail its work over meanwhile. The fix is to compare epochs, which the list of lost leases does not yet give.
