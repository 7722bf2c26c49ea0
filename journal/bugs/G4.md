# G4. Two tests failed CI now and then

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_successor_stays_armed_even_if_the_deputies_were_killed` in `tests/alone/test_stuck_requests.py`
- **Found by:** the history does not say

## How it showed

The test of a crash that takes the daemon's deputies with it failed with an `IndexError`, before it reached the product's
behaviour. The other test, `test_a_second_daemon_cannot_take_over_from_one_that_is_only_frozen`, met a real hang: [D26](D26.md).

## Cause

The test left two of its preconditions to luck. With 3 s of delay before the crash, which a busy machine can add, each showed.

- It needs a deputy that is idle. Only a spare I/O thread had one, and a spare thread ends after 2 s or is given a request that sticks.
- It waited for every other deputy to end. One that is in a read behind the stuck write cannot.

## Fix

The host has a second block device, which works, and the test stops the daemon again if it finds no idle deputy. It then waits until no other
deputy has the write's token open, which is what it needs. The fault and the assertions are the same.

With the 3 s of delay the old test failed, and the new one passed 3 of 3.

## Cost

None.
