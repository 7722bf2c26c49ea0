# S420. Two losses on one disk, just after a vote, can hide a fork

This is a lead, of rank 2, by reading. It has no story.

A is voted out. B goes back to before the vote while no host runs, and a host that lacks C joins on A and B. Another joins on B and C, under the vote.
Each then reads every door and record, so one sees the other. A large fleet spreads those reads over 2 ms for each host. If B forgets a second time before they end, neither sees the other, and both can be granted one lease.

[The proof](../../docs/dev/safety.md) states that as an assumption. Nobody has yet shown it to be forced, or tried to close it.
