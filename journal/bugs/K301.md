# K301. `who_holds` with an empty name crashes the daemon

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_status_with_an_empty_name_beside_an_image_is_refused` in `tests/test_user_limits.py`; `test_no_sequence_of_requests_harms_roots_leases_or_leaks_one` in `tests/test_request_sequences.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

Any user's `who_holds(["", PATH])` ended the daemon with SIGSEGV. The library sent it again to each new one.

## Cause

Names were checked deep down, after a question about images had translated them. There an empty name meant that only the image was asked about.

## Fix

`src/daemon/sessions/request_checks.cc` checks each request as it enters. A seeded fuzz sends sequences with true images and odd names to a real daemon.

## Cost

None.
