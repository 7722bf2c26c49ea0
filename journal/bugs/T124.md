# T124. A watch with a short wait never hears of a change

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_wait_that_is_shorter_than_a_read_still_hears_of_a_change` in `tests/test_watches.py`; `Codec.TakesAWatchThatLacksItsLastField` in `src/wire/codec_test.cc`
- **Found by:** tests of the clients

## How it showed

After a new term had begun, a poller called `watch` with no wait, or one that was shorter than a read of the disks. Each of 484 calls said that the leader had not changed.

## Cause

The library timed the wait, and put those words to its own timeout. Each call began a fresh read in the daemon, and was abandoned before it ended.

## Fix

When the wait is over, the library asks for one look, and the daemon says whether the leader has changed. A host that has not joined says that it cannot see.
At first the request's new field was not optional, so the daemon could not read an older client's watch.

## Cost

A watch that times out takes one more round trip to the daemon. It takes up to 12 s more if the disks or the daemon do not answer, a claim is undecided, or the daemon is 0.2.0's.
