# T87. With a long `drain`, a bout of write errors resets hosts

- **Status:** fixed
- **Rank:** 4
- **Test:** `LongDrains.ArraysThatFlapForAsLongAsAStallIsRiddenOutResetNobody`, `LongDrains.NorDoErrorsThatBreakTheConnections`, `LongDrains.AHostRenewsAsUsualAgainOnceTheErrorsAreOver` in `tools/sim/stories/long_drains_test.cc`
- **Found by:** tests of the core

## How it showed

With `fast` timers and `--drain 30`, 16 s of errors and work by turns reset 3 of 6 real hosts, long after the arrays were well again. The first test had up to 4 resets among 8 hosts.

## Cause

A pulse that meets an error is sent again and counts, but its slot is lost until a drain check has passed. Four such renewals used up the ring, and the first slot came back only after the expiry.

## Fix

If `drain` is over 2 s and two renewal intervals, a disk's last slot is kept back after the loss of the third. It is used once there is another, or the longest bout that the host must ride out is over, and at the latest 3 s before the expiry.
A pulse that meets no error leaves its slot free, so the host then renews as usual. Refusing such a `drain` would have left clusters that have it as they were.

A first fix put off the renewal instead. It passed the first test, but real hosts were still reset: an error can end the connection, and each new one is sent the pulse again.

[T98](T98.md) has since replaced this rule.

## Cost

That renewal is acknowledged up to 15 s after the last with `fast`, and 25 s with the default timers. A new stall that meets it may reset the host.
A host still has four slots for each `drain`, so errors that go on for longer than the timers ride out can use them up. Nothing changes at the default `drain`.
