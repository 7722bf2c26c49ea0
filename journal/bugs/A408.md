# A408. A short rollback opens an offer again, after another host has held the lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `UnripeWrites.OpenNoOfferAgain` in `tools/sim/stories/unripe_writes_test.cc`
- **Found by:** a tester of 0.5.0, on real daemons

## How it showed

H lacks C, and Q lacks A. H closes its offer, B goes back 0.01 s in silence, and H hangs. W, which has every disk, is granted the lease, writes and releases. Q presents H's generation, and is granted. So was an offered share, and an offer that W had taken.

## Cause

Only claims ripened. The close of an offer counts once a bare majority has it, and the later holder leaves no trace.

## Fix

While its claim ripens, a presenter waits for a new pulse of the giver's, and for the record that this names. The close was saved before any later grant, so that record has it.

## Cost

A presenter on a bare majority reads its giver's ring four times a second. It waits for two of its pulses, which with the default timers fit in the time to ripen. If the giver hangs, it waits for that to end.

`Handover.AnOfferIsNotTakenAgainIfOnlyAPulseNamesTheRecordThatTookIt` needs a grant while the giver is cut off, so it now runs both with this wait and without it. Nothing else in it has changed.
