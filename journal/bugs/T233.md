# T233. A rescue by a host whose will is full loses the guest's definition

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_rescue_into_a_full_will_loses_no_definition` in `tests/test_lost.py`
- **Found by:** a tester of lost leases and `tenure-ha`
- **Known issue:** A guest that is rescued by a host whose will is full runs, but is not restarted after the next death. Keep `--will-size` at twice what a host needs for all the guests that fit its memory.

## How it showed

A host with no room for definitions rescued a guest, and `tenure-ha` logged only that it had started. When that host died, the guest was not started, since "its definition was being changed".

## Cause

A rescue reserves no room in the rescuer's will. To settle it writes the receipt even if the copy fails, and `tenure-ha` ignores that error.
The items that a host inherits with its ID take room too, so after a power cut a will that was half full could be enough.
