# T126. A short outage of the daemon gives a false notice of loss

- **Status:** fixed
- **Rank:** 3
- **Test:** `ClientTest.AWaitForALossKeepsAskingHoweverMuchTimeIsLeft` in `src/client/client_test.cc`
- **Found by:** tests of the clients

## How it showed

The daemon was killed, and was back 22 s later. `tenure run --notice 1` stopped its command in 4 of 6 runs, while the host had 10 to 20 s left.

## Cause

`await_loss` slept for half of the time left, and so missed one or two renewals before the crash.

## Fix

It asks every second. A renewal in the last second is still missed, but the one before it covers an outage of 27 s, which is more than the 25 s that a daemon may be away.

## Cost

One small request to the daemon each second, for each caller that waits.
