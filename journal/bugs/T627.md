# T627. A handover on one host keeps the definition

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_handover_on_one_host_passes_no_definition` in `tests/test_rescues.py`
- **Found by:** a tester of the clients and connectors, who wrote none of the code

## How it showed

A guest shut down and handed its lease to a maintenance job on its host. That host died, and `tenure-ha` booted the guest on the half-maintained image.

## Cause

The will took any presenter on its host for a take-back.

## Fix

Only the client or process that made the offer takes it back. The notebook says so, for a new daemon.

## Cost

A new process that resumes a guest must define it again.
