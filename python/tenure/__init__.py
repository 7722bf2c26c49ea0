"""Leases, fencing and elections through this host's tenured.

    with tenure.Client() as client, client.acquire("vm-1", wait=60) as lease:
        write_image(lease.generation)
"""

from ._client import FOREVER, Canceller, Client, Leadership, Lease, Leases
from ._values import (Busy, Cancelled, Disconnected, Error, Holder, LeaseState, Loss, Outdated,
                      Refused, Request, Timeout, Unavailable)

__all__ = [
    "FOREVER", "Busy", "Cancelled", "Canceller", "Client", "Disconnected", "Error", "Holder",
    "Leadership", "Lease", "LeaseState", "Leases", "Loss", "Outdated", "Refused", "Request",
    "Timeout", "Unavailable"]
