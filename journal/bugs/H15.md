# H15. A disk that is restored while another is down lets an epoch be won twice

- **Status:** fixed
- **Rank:** 2
- **Test:** `RepeatedEpochs.BringBackNoRecordThatHidesALiveHostsLeases`, `RepeatedEpochs.BringBackNoVerdictThatFreesALiveHostsLeases`, `RepeatedEpochs.BringBackNoLaterEpochThatFreesThem`, `RepeatedEpochs.BringBackNoPulsesThatMakeALiveHostSeemSilent`, `RepeatedEpochs.LetNobodyTakeALiveHostsId` in `tools/sim/stories/repeated_epochs_test.cc`
- **Found by:** the work on N1

## How it showed

It is [N1](N1.md)'s story with A silent for everybody: D joins on A and B alone and dies, B is restored to before that, and Y joins on B and C with D's ID and epoch.
Y, which cannot reach A, takes a lease. A third host then reads all three disks. It takes D's record, pulses or verdict for Y's, and is granted Y's lease.

## Cause

Y reads exactly what it would if D had never started, A were dead and B had only restarted. It must join then, or no cluster would start after a power loss with one array dead.

No choice of ID or epoch avoids D's. D may have joined blind too, with C down, from the very contents of B that Y now sees, so only a shared clock could order them.
The two could keep to separate IDs only if there were three for each host. So the epoch can repeat, and readers could not tell the two hosts apart.

## Fix

Now they can. A blind claimant puts a random tag in its stamps, and a verdict counts for it only if it repeats its record's `highest` exactly. Whatever else outranks that record opens a dispute,
and the reader decides nothing until it has its own proof. [The safety page](../../docs/dev/safety.md#three-ways-to-trust-a-disk) has the rules. They need no mark to arrive in time, as every majority read shows the tagged record.

Two other fixes were built first, and dropped:

- **Claiming no ID while a disk is unread.** No host then joins after a power loss with one array dead, and only a host that has joined can declare it gone.
- **Marking the unread disk as replaced.** D marks C and Y marks A, and once the marks meet nobody can join.

## Cost

- The format is still 2. A pulse has four more bytes, and a blind claimant's versions start high. Daemons of 0.2.0 ignore both, so one that reads A can still be misled.
- If A brings back a verdict, a later epoch or higher pulses, Y is reset. Hosts that have seen it grant nothing until a fence time after Y's last renewal.
- A dispute can also open with no repeated epoch: if a blind claimant dies while writing its record, and the verdict names a version that is only on a disk which the reader cannot reach. That reader then grants nothing for a fence time. See also [H34](H34.md) and [H35](H35.md).
- If the verdict names a higher record than Y's, each new daemon has that wait, and status from the disks refuses, until the ID is used again.
- A generation can still fall: [H19](H19.md).
- Two claimants draw the same tag once in a million times.
