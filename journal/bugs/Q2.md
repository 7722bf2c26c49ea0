# Q2. A host whose queues grow past the bound keeps its leases, and no takeover outlasts its backlog

- **Status:** fixed
- **Rank:** 2
- **Test:** `GrownQueues.AreOutlastedByATakeover`, `GrownQueues.AreOutlastedByAHostThatStartsAfterTheDeath`, `GrownQueues.AreOutlastedByAHostThatHasOnlyReadTheVerdict`, `GrownQueues.BecomeTheBoundAtTheNextMaintenance` in `tools/sim/stories/grown_queues_test.cc`
- **Found by:** a second reading of [W20](W20.md)

## How it showed

In the simulator, a holder's queues grow from 256 to 1,024. A minute later it dies with that backlog, and the rival is granted a lease whose writes can still land.

## Cause

Format 2 was safe here, as the host told of its queues in its record within a renewal. The bound replaced that, and the story of that case was given a bound of 1,024.

## Fix

Each host keeps one number, the deepest queue that it has heard of, and its checks outlast that. The number only rises. Every pulse and every sector of notices carries it.
A judge reads the dead host's last pulse, and whoever reads its verdict reads the number in the same sector. `tenure maintain` reads it from the pulses.

| Not chosen | Why |
| --- | --- |
| A depth for each host, as in format 2 | It must follow inherited and lost records, which gave [W30](W30.md) and [W31](W31.md). |
| The number in the marks | A late write can hide it, and a host can read a verdict without them. |
| The host stops its holders | Adding a path would stop every guest. |

## Cost

One host's deeper queues lengthen every check until the next maintenance, even if it shortens them again. Connections that are added just before a death remain [W20](W20.md).
So do those that are added a few seconds before a holder ends on a host that is cut off from its array, as its taker may not yet have read a pulse with the number.
