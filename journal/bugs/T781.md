# T781. No program can read a status from the daemon of 0.4.0

- **Status:** fixed
- **Rank:** 3
- **Test:** `ReleasedMessages.EveryRequestIsUnderstoodBothWays`, `ReleasedMessages.SoIsEveryReply` in `src/wire/released_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

An upgrade's reload was refused, and the old daemon carried on. `status`, `who` and `tenure-ha` then failed with "a message has a missing or mistyped field".

## Cause

[T646](T646.md)'s fix added a field to each disk's status, and did not make it optional.

## Fix

It is optional. The tests have every message of 0.4.0, with every field and list filled. Each must decode, and encode again with the old fields in their places. The notebook's notes were compared by reading: they have only gained fields at their ends.

## Cost

None.
