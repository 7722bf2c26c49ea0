# J4. A host covers up the loss of its last pulse, and grants a lease that the only disk has forgotten

- **Status:** fixed
- **Rank:** 2
- **Test:** `RestoredOnlyDisk.ShowsInARivalsPulseThoughThatIsSentAgain` in `tools/sim/stories/restored_together_test.cc`
- **Found by:** tests of K6's fix

## How it showed

The only disk was restored to before the holder had joined. A rival that had run all along was granted the held lease 20 s later, in 27 of 1,200 random runs. Most had renewals every 10 s.

## Cause

No copy showed the holder, so only the rival's own lost pulses could give the restore away. On a new connection it read its last pulse back, and at the same moment sent that pulse again, to the same slot. The disk could serve the write first.

## Fix

One slot with the last pulse of the earlier connection is left alone until it has been read, unless no other slot is free.

## Cost

A pulse that would need a spare slot instead waits for that read, for up to 250 ms.
