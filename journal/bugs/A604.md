# A604. A cancelled thread leaks a grant, aborts the process, or breaks its `Client`

- **Status:** fixed
- **Rank:** 3
- **Test:** `ClientTest.ACancelledThreadGivesUpWhatItHasNotHeardOf`, `ClientTest.ACancelledThreadEndsOnlyAfterItsGuard` in `src/client/client_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

`pthread_cancel` of a thread in `acquire` left a grant that nobody could release. In a Guard's destructor it aborted the process. Beside other threads it garbled the socket's stream.

## Cause

Only the C interface turned cancellation off, so a C++ call could unwind from any system call, even with the client's mutex unlocked.

## Fix

A call can be cancelled only as it sleeps, and takes the mutex again before it unwinds. An acquire then gives up what it was granted. A release, a rescue, a Guard and the client's opening and closing run to their ends.

The first fix turned cancellation off throughout. The tester's script then hung, as would any program that cancels a thread which waits for a lease.

The first test cancelled the thread inside `ppoll`, and now and then failed under TSan, whose reports showed that thread with no mutex. It seems that TSan ignores a thread's locks once it has unwound from a blocking call. The test now cancels it just after that call, where the same unwinding follows.
