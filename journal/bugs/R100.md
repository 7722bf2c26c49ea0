# R100. A service that writes for a holder outlasts its lease

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_service_that_writes_for_the_holder_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A process that writes for a holder without descending from it, such as a service, does not keep the lease. Let it take the lease itself, or hand it the socket.

## How it showed

A holder asked a service to write, and ended. Another host was granted the lease while the service wrote on.

## Cause

The service does not descend from the holder, and has nothing of it.

## Fix

`tenure run` refuses the commands that it knows to hand work to a service. For the rest, a holder that asks a service to write looks just like one that asks it the time. Left to try is to keep a lease that names a block device until no process has that open for writing.

## Cost

None.
