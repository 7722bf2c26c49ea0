"""Leases, fencing and elections through this host's tenured.

    with tenure.Client() as client, client.acquire("vm-1", wait=60) as lease:
        write_image(lease.generation)
"""

from ._client import FOREVER, Canceller, Client, Leadership, Lease, Leases
from ._values import (Busy, Cancelled, Definition, Disconnected, Error, Guest, Holder, LeaseState,
                      Loss, LostLease, LostList, Outdated, Refused, Request, Timeout, Unavailable)

__all__ = [
    "FOREVER", "Busy", "Cancelled", "Canceller", "Client", "Definition", "Disconnected", "Error",
    "Guest", "Holder", "Leadership", "Lease", "LeaseState", "Leases", "Loss", "LostLease",
    "LostList", "Outdated", "Refused", "Request", "Timeout", "Unavailable"]
