# K421. A cordoned host is granted alone a lease that it was sharing

- **Status:** fixed
- **Rank:** 3
- **Test:** `Cordons.RefuseAWriterOfWhatTheHostSharesButNoFurtherReader` in `tools/sim/stories/cordons_test.cc`
- **Found by:** two testers of the core, who wrote none of the code

## How it showed

A writer waited behind a reader on a cordoned host, and ran when the reader ended.

## Cause

Any request passed the cordon while the host shared its lease.

## Fix

Only a reader does. The cordon is checked again when its ballot begins, as the share may have ended.

## Cost

None.
