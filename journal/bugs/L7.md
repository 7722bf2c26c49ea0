# L7. Two readers' writes interleave across a writer that skips their disk

- **Status:** fixed
- **Rank:** 2
- **Test:** `ReadersPastAWriter.WaitForAReaderThatEndedBeforeIt`, `ReadersPastAWriter.WaitForItOnItsOwnHostToo`, `ReadersPastAWriter.SeeThatItHasEndedIfTheWriterCould`, `ReadersPastAWriter.WaitForAReaderWhoseHostDiedBeforeIt`, `ReadersPastAWriter.WaitForAReaderWhoseIdHasANewHolder`, `ReadersPastAWriterInAFleet.WaitForAReaderWhoseVerdictHasNotReachedThem` in `tools/sim/stories/readers_past_a_writer_test.cc`
- **Found by:** the history does not say

## How it showed

A reader died with a write on its way. A writer with no image disks came and went, and a new reader wrote. The dead reader's write
landed after the new one's.

## Cause

A reader passed every reader's entry, however old, and a writer leaves no trace.

## Fix

A reader drains for a dead reader as a writer would.

- A share whose holders have ended shows in the filter as held, so readers look at it. That is on a majority before the entry is abandoned, since a writer passes it on one disk's word.
- Dead hosts and inherited filters are suspects for readers too.
- A writer may have acted on a verdict that the reader has not heard. So the reader reads the notices and pulses of the readers that it has not seen renew, and waits for any that has expired.
- A slow writer may pass a reader that dies during the next one's ballot, which Spin found. So a reader that saw a writer reads the table again once that has gone.
- A new reader on the dead one's own host waits for that host's drain check.

A reader that joins a share on its own host waits for nothing on that share's disks, as no writer can have come.

The third rule is as good as the generation clocks agree, which is to well under a second, if a late write has also taken the
verdict off the board. `shares.pml` takes it as given. Readers and hosts of 0.2.0 behave as before, so the fix is whole once all
are upgraded.

## Cost

A new reader waits from a dead reader's expiry until its drain, about 9 s, and for as long as one of their common image disks is
down. A reader with no image disks does not, except on the host whose reader ended ([L11](L11.md)).

A reader's ballot may need one more read, and a share is abandoned one write later. The filter's new bits cost older hosts a read
of that area.
