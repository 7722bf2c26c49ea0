# T62. A client fails for good after its daemon has stopped and started

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_client_that_holds_nothing_outlives_a_stop_and_a_start` in `tests/test_python.py`; `AsyncClientTest.GoesOnWithTheNextDaemonAfterOneThatLeft` in `src/client/async_client_test.cc`
- **Found by:** tests of the clients and connectors

## How it showed

After SIGTERM and a new start, every call of an older client failed with "this host has left the cluster". After SIGKILL it worked.

## Cause

A daemon that ends says goodbye, and the library took every goodbye as final.

## Fix

A daemon's last goodbye to a client that holds nothing names the last request that it read. The library fails those up to that one,
and sends the rest to the next daemon.

The unit test fails with the fix undone in the library, which is the mutation `client-outlives-a-goodbye`.

## Cost

`Goodbye` has one more field. A library or a daemon of release 0.2.0 ignores or lacks it, and behaves as before.
