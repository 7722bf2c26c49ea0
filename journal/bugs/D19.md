# D19. Closing a client does not close its offers if it has started a program

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_closing_a_client_closes_its_offers_though_it_has_started_a_program` in `tests/test_given_up_calls.py`
- **Found by:** the history does not say

## How it showed

A program started another, offered a lease and closed its client. The lease stayed busy for as long as the other program
ran.

## Cause

The daemon waited for the end of input, and the child had the socket.

## Fix

Closing a client shuts down its sending side. The daemon tells that from a hang-up, so the child still keeps the leases
that are held.

## Cost

None.
