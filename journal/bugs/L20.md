# L20. `disk repair` forgets an undrained holder once its host ID is used again

- **Status:** fixed
- **Rank:** 2
- **Test:** `UnheardWriters.CountOnceTheirIdIsUsedAgain`, `UnheardWriters.CountOnceTheirSuccessorHasLeft`, `UnheardWriters.CountIfTheirHostHasLeft`, `Repair.IsRefusedAtTheOldAddressByAHostThatTrustsItsDisksBlind` in `tools/sim/stories/unheard_writers_test.cc`; `OutrankedClaimants.AreNotForgottenByARepair` in `tools/sim/stories/outranked_claimants_test.cc`
- **Found by:** tests of T120's fix

## How it showed

A holder died while its array hung, and its ID was used again. The array's address then led to a blank LUN on another. A plain repair was accepted, and the dead
holder's write could land after the takeover.

## Cause

[T120](T120.md)'s fix looked for undrained holders only among IDs that were free, and whose hosts had not left. It let an ID's new holder speak for the old one.
It also overlooked a host that left behind an ended holder's writes, a claimant whose record is outranked ([T95](T95.md)), and holders whose records may be lost.

## Fix

Any holder that may not have been drained on that disk, and whose own host cannot be asked, makes the repair ask for `--vacated`. The repair now proves the table as a
ballot does, so it waits out a dispute or a bad record, and it reads the table again after waiting for the hosts.

## Cost

A repair needs `--vacated` in those cases, and always on a host that trusts its disks blind.
