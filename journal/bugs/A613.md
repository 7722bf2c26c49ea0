# A613. A crash of the daemon makes `AsyncClient` forget a cancel

- **Status:** fixed
- **Rank:** 3
- **Test:** `Unanswered.KeepsACancelForAsLongAsItsRequest` in `src/client/unanswered_test.cc`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

A client cancelled a waiting request and sent others. The daemon was killed. The request waited on under the next one, and was granted.

## Cause

The client dropped a cancel once any later request was answered. But the daemon ends the cancelled one in a later turn.

## Fix

A cancel is kept, and sent again, until its own request has ended.
