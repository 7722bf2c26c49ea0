# G6a. An array holds one write back past the drain check

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `HeldWrites.ATakeoverWaitsForAWriteThatTheArrayHoldsBack` in `tools/sim/open_bugs/held_writes_test.cc`; `held_write` in `tools/san/accidents.py`
- **Found by:** the review of release 0.2.0
- **Known issue:** If an array holds one write back for longer than `drain` (2 s) while it serves others, as a throttled volume, a stuck drive or a full thin pool can, that write can land after a takeover. Format with a `--drain` above the array's longest delay, and let no thin pool queue writes.

## How it showed

In the simulator, an array holds a dead host's image write for two minutes and serves all else. The rival is granted the lease after 46 s, while that write can still land.

## Cause

The drain check takes its probes' progress as a sign of every other write's. A throttled volume, a drive that retries or a full thin pool breaks that.

## Why no fix is possible

Take two runs in which a holder dies. In one it has left a write that the array holds, and in the other it has not. Until that write lands, every read and write of
every other host has the same result and timing in both, even a read of that very block. A dead host's leases must move, so in the second run some host is granted the lease at some time.
It is then granted at the same time in the first, and the array may hold the write for longer.

The holder cannot help. Even if it noted each write before sending it, a rival could only wait for a write that may never have arrived, and the lease would never move.
Only the array can end a write, as with SCSI's preempt-and-abort, and Tenure's hosts only read and write sectors.

A longer `drain` outlasts any delay that the operator can bound: `held_write` shows that on Linux's iSCSI target. The default stays at 2 s, since every
failover, every guest's handover and every release after a holder's death waits for it.

A language model that wrote none of this checked the argument and tried three ways round it, on paper. Probing the image's own volume would see a throttle or a full pool only with writes to
the customer's data, and still not one stuck drive. A flush does not order writes that are unanswered. Giving each generation blocks of its own needs holders' writes to pass through Tenure. The argument holds.
Another read it again for disk format 3, and ran the story: it still fails at the grant, and neither the queue bound nor the new pulses bear on it.

## Checked

A reader who wrote none of this checked it against the brief alone. It stands. The brief allows only reads and writes of sectors, and wants leases moved in about a minute, while the test's write is held for two. The default of 2 s is a choice: about 20 s would fit that minute, and no value ends the bug.

## Cost

None.
