# S261. A request that waits for its host's join can be answered late

- **Status:** fixed
- **Rank:** 4
- **Test:** `Seeds.From` in `tools/sim/CMakeLists.txt`
- **Found by:** seeds 3650 and 13143, once hosts in the seeds booted with the shipped wait

## How it showed

A request with no wait had no answer after 15 s, though no disk had given a slow answer.

## Cause

A request waits up to 12 s for its host to join. This host joined just in time, and its ballot then waited for a disk that had fallen silent.

## Fix

Such a request is refused at its last look before the 15 s, and says why.

## Cost

On slow disks such a request gives up after 15 s, where others have 25.
