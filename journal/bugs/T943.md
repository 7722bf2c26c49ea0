# T943. A disk that a new daemon repaired in place needs `--restored`

- **Status:** open
- **Rank:** 3
- **Test:** `RetiredLuns.AreNotSuspectedOfDisksThatANewDaemonRepairedInPlace` in `tools/sim/open_bugs/retired_luns_test.cc`
- **Found by:** a tester of these fixes, who wrote none of the code
- **Known issue:** With `--allow-no-wwid`, `tenure maintain` is refused after most disks are restored to before their repairs, if a daemon that started after a disk went blank repaired it. Add `--restored`, as the refusal says.

## How it showed

Disks with no WWID were repaired by a daemon that started after they went blank. After a restore, the maintenance asked for the option.

## Cause

Such a daemon cannot tell a blanked LUN from a new one, and so cannot give [R521](R521.md)'s evidence.

## Fix

Only the manual was corrected. Release 0.4.0 refused every such restore. Taking such disks with no evidence would widen [R561](R561.md).
Left to try: the repair posts its disk's address, for a maintenance to compare with its own.

## Cost

None.
