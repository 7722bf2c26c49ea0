# D30. A program releases with a write that has left no trace

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_programs_write_through_a_node_of_its_own_lands_before_its_release` in `tests/alone/test_page_cache.py`
- **Found by:** a developer, while fixing D4
- **Known issue:** A library's release can miss a buffered write that went through a device node outside `/dev` which is closed again, or that a child made while SIGCHLD was ignored. Call `fsync` before releasing, or release as aborted.

## How it showed

A program wrote through a device node outside `/dev`, closed it and released. The page stayed dirty. By reading, the same goes for
a write by a child that was reaped while SIGCHLD was ignored for a while, if the program itself wrote nothing.

## Cause

A release waits only if Linux has counted a write, and only for devices that are open or whose node in `/dev` has changed.

## Attempts

Writing back every device at every release would close both. It would also make every release on a host hang on one stalled device
(G6f), so it was not built.

## Cost

None.
