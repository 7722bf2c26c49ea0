# G6c. Nothing checks that the images have left an array that is replaced

- **Status:** open
- **Rank:** 2
- **Test:** `Repair.IsRefusedWhileAHolderMayWriteToTheOldArray` in `tools/sim/stories/repairs_test.cc`; `Repair.IsRefusedWhileAnImageIsOnAnOldArrayThatNoHostLists` in `tools/sim/open_bugs/operators_word_test.cc`
- **Known issue:** If every host is given a new array's address before `tenure disk repair` while images are still on the old array, takeovers no longer wait for the old one, and an image can get two writers. Move the images first, and keep the old address on the other hosts until the repair is done.

## How it showed

After a repair, takeovers drain the new array. An image that is still on the old one can then get a late write from its
last holder.

## Cause

Tenure sees an array only through its own LUN there.

## Attempts

A repair is refused while a host uses the old disk and a lease may write to its array, unless `--vacated` is given.

That leaves the case in which every host's address already leads to the new LUN. The hosts then read and write exactly
what they would if the old array had come back blank with its images, which is the usual repair. So the only further
defence is to refuse every repair under a lease until the operator adds `--vacated`. That was not done: it would break
the documented repair in every cluster that has an unmapped lease, and would still rest on the operator's word.

## Cost

A repair at a new address takes two renewals longer.
