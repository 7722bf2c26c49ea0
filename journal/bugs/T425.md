# T425. A will that awaits its sweep holds up every grant of a host that lacks a disk

- **Status:** open
- **Rank:** 4
- **Test:** `UnsweptWill.HoldsUpNoNewName` in `tools/sim/open_bugs/unswept_wills_test.cc`; `VotedOut.AWillThatAwaitsItsSweepHoldsUpNoNewName` in `tools/sim/stories/voted_out_test.cc`
- **Found by:** a second reading of [I50](I50.md)'s fix
- **Known issue:** After one array is restored, a host that lacks another is granted no lease until some host that has all three has copied the lists of lost leases. Mend its path.

**This is a regression,** and the price of I50's fix.

## How it showed

In I50's story no sweep succeeds for three more minutes. A request used to be granted within its wait of one minute. It now takes 227 s, and so does one for a name that nobody has held.

## Cause

A grant must know that no will lists its lease, and the disks that this host has may have forgotten one. Unlike in [P5](P5.md), a fence time does not end the wait.

## Options

On the disks that this host reaches, a new name and the lost one look the same. So it grants both or neither, and only one of its three disks is sound.

| Option | Why not yet |
| --- | --- |
| Grant, and hold up the release until the receipt can be written | Other hosts list the lease while it is held, and again if this host dies after its guest has stopped. That is I50. |
| Grant, and leave the name and generation in this host's own will until a sweep makes a receipt of them | It is right, but it is a new kind of item, and every list must then read the live hosts' wills too. |

## Once the disk is voted out

After [the vote](../following-steps.md), each host reads both disks that vote, so no grant waits for a sweep. What is left is a host that lacks a disk which votes. A vote that begins after the restore needs the sweep too.
