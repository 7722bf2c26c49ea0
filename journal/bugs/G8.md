# G8. Status calls a disk unreachable for a request that the host itself aborted

- **Status:** fixed
- **Rank:** 3
- **Test:** `Health.ADiskIsNotUnreachableForWhatThisHostAborted` in `tools/sim/stories/health_test.cc`
- **Found by:** a run of the tests beside other load

## How it showed

`test_a_disk_that_fails_writes_is_never_ok` failed once: the metrics showed the disk as neither `ok` nor `failing`. In a loop that asked
without a pause, 43 of 96 runs showed `unreachable`, with the detail "aborted", for about 0.15 s after the first failed write.

## Cause

A failed write aborts every request on its disk. An aborted read makes the host read the header. If a second write failed meanwhile, that read was
aborted too, and its error was taken for the disk's.

## Fix

A read of the header that was aborted for a write's sake is repeated, and says nothing of the disk. The same loop then passed 96 of 96 runs.

## Cost

None.
