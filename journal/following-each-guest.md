# Following each guest of a drain, and booting only by a rescue

## The problem

A drain worked in rounds: it judged every guest, migrated them all, and only then looked again. And it booted a guest whose migration had broken, if it had not seen that run within two minutes.
Testers got six bugs out of those two things, from [K731](bugs/K731.md) on. The stories had drained one guest at a time.

## The rounds

One loop now gives out places and turns, and all that can take long for a guest runs in a thread of that guest's. To pack again before each migration was the first idea. But a spread gives the first guest to the first host, so every guest would have gone there. So a guest keeps its place until it or that host has changed.

## The boot

A boot needs two proofs: that the guest did not run at its destination and get stopped on purpose, and that nobody has held it since.

| Option | Why not |
| --- | --- |
| Look more often | A drain can stand still, or lose its link, for as long as a snapshot and a shutdown take. |
| Compare generations | They follow a clock, and a free lease keeps no record. |
| A lease of the drain's that every start checks | It gives only the second proof, and costs each start a read. |
| The hook reserves the lease, and boots the guest | It would boot guests on hosts that run no `tenure-ha`, and a host's death would lose them. |
| The daemon makes an arrival that ends due at once | Its start would race the hook that says that the guest was stopped on purpose. |
| **The arrival is parked, and the hook asks for its start** | Chosen. The lease is never free, and only libvirtd's own word leads to a start. |

The arrival's first definition comes with a parking mark that has no date, in the same version of the will, so a switch costs no more. The hook's next word on the guest removes it. A mark with no date holds nothing back, so the host's death restarts the guest as before, and 0.5.0 reads it in the same way.

No ballot, receipt or sector changes, and each step is one that parking has already. So there are stories and mutations, and no new model.

## What it costs

The guest starts only at its destination, where the drain used to try three hosts. And the old boot had also covered a destination that dies between its claim and its listing, by the same guess: that is [S220](bugs/S220.md).
