# A604. A cancelled thread leaks a grant, aborts the process, or breaks its `Client`

- **Status:** fixed
- **Rank:** 3
- **Test:** `ClientTest.ACancelledThreadEndsOnlyAfterItsCalls` in `src/client/client_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

`pthread_cancel` of a thread in `acquire` left a grant that nobody could release. In a Guard's destructor it aborted the process. Beside other threads it garbled the socket's stream.

## Cause

Only the C interface turned cancellation off, so a C++ call could unwind from any system call, even with the client's mutex unlocked.

## Fix

Every use of a `Client`'s connection turns it off, as do its opening and closing.

## Cost

`pthread_cancel` no longer ends a wait. A `Canceller` does.
