# D17. A cancelled release may never be sent

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_cancelled_release_takes_effect_though_the_daemon_was_reloaded_long_ago`, `test_a_cancelled_release_takes_effect_though_it_is_larger_than_the_socket`, `test_a_cancelled_release_takes_effect_though_no_daemon_runs` in `tests/test_given_up_calls.py`
- **Found by:** the history does not say

## How it showed

A release with a used canceller left its lease held, if the daemon had restarted since the last call or the request did
not fit in the socket.

## Cause

A `Client` sent and reconnected only inside calls, and a program need never make another.

## Fix

When the last call returns with a release, an offer or an `Abandon` unanswered, a thread of the library's goes on
dispatching until a daemon has dealt with it. It keeps the connection even if the client is closed. A cancelled call
still returns at once. Ignoring the canceller until the bytes had left was rejected: it would hang on a frozen daemon,
and lose the request in a crash.

## Cost

A call that is cancelled or times out may start a thread, which blocks all signals and usually lasts one round trip.
`dlclose` no longer unmaps the library.
