# R801. A guest that kills every host of a small cluster gets one start too many

- **Status:** no fix possible
- **Rank:** 4
- **Test:** `Fleet.AGuestThatKillsEveryHostInTurnIsNoPowerCut` in `tools/sim/open_bugs/last_hosts_test.cc`
- **Found by:** a second reader of the changed tests, who wrote none of the code
- **Known issue:** If a guest kills the last host that runs, that death does not count towards `give_up_after`, so it can kill another. Take such a guest off the list with `tenure lost --forget`.

## How it showed

On three hosts it is restarted three times, where the test allowed two.

## Cause

Since [K357](K357.md)'s fix, a death counts only if hosts that still run had joined before it. The disks look the same after a power cut of the last host.

## Fix

Two promises of the manual meet here, and the disks cannot tell which applies. To count that death would give up a sound guest after a power cut, which is [K357](K357.md) and ranks higher.
To count it only for a guest on its last chance would still do so when three hosts' batteries run out one after another.

## Two runs that no host can tell apart

Three hosts run, and `give_up_after` is 3. Guest G runs on the first. In both runs each host stops at the same moment, with no last write, to the shared disks or its own.

| | Run 1: G crashes its host's kernel | Run 2: the power is cut, and the batteries run out one after another |
| --- | --- | --- |
| Host 1 stops | G has crashed it. | Its battery is empty. |
| Host 2 starts G, and stops a minute later | The same | The same |
| Host 3 starts G, and stops a minute later | The same | The same |
| All three boot | G must be given up. | G must be started, as a power cut is held against no guest. |

Every sector is the same in both, and so is all that a host finds as it boots. So any rule gives G a third restart in run 1, or leaves it down in run 2.

Somebody who did not write this has checked it. A watchdog's boot status can tell a hang from a power cut, but not every device has one, and a crash that resets the machine by itself sets none. The runs stand for those.

## Cost

None.
