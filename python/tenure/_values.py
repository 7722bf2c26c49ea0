"""What calls take, return and raise."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple


class Request(NamedTuple):
    """One lease of a call for several, with options of its own. They are as for `acquire`."""

    name: str
    image_disks: Sequence[int] | None = None
    shared: bool = False
    presents: int = 0
    value: bytes = b""


@dataclass(frozen=True)
class Holder:
    """A host that holds a lease. For a leader, `generation` is the term."""

    host_name: str
    host_id: int
    epoch: int
    generation: int
    shared: bool
    value: bytes


@dataclass(frozen=True)
class LeaseState:
    """`holder` holds the lease alone, `readers` share it, and `claimants` are taking it.

    A claimant may have its grant already, with the generation shown.
    """

    name: str
    holder: Holder | None
    readers: tuple[Holder, ...]
    offered: bool
    claimants: tuple[Holder, ...]

    @property
    def free(self) -> bool:
        return self.holder is None and not self.readers and not self.claimants


@dataclass(frozen=True)
class Loss:
    """All the leases that the client holds, and the seconds until they may be gone."""

    leases: tuple[str, ...]
    time_left: float


class Error(Exception):
    """Says which `lease` failed, which `holder` is in the way, and which `disks` are missing."""

    lease: str | None = None
    holder: Holder | None = None
    disks: tuple[int, ...] = ()


class Busy(Error):
    """The lease is held, and the call did not wait."""


class Timeout(Error, TimeoutError):
    """The wait ended first."""


class Unavailable(Error):
    """Too few disks, a disk that has not drained, or this host has no ID."""


class Refused(Error, ValueError):
    """A bad argument, a limit, or not the caller's to do. Nothing changed."""


class Cancelled(Error):
    """The call's canceller was used."""


class Disconnected(Error, ConnectionError):
    """The daemon cannot be reached. This is never a release."""


class Outdated(Error):
    """The generation presented is not on offer, and never will be."""


BY_CODE: dict[int, type[Error]] = {
    1: Busy, 2: Timeout, 3: Unavailable, 4: Refused, 5: Cancelled, 6: Disconnected, 7: Outdated}


def make_error(code: int, message: str, lease: str | None, holder: Holder | None,
               disks: int) -> Error:
    error = BY_CODE.get(code, Error)(message)
    error.lease = lease
    error.holder = holder
    error.disks = tuple(disk for disk in range(disks.bit_length()) if disks >> disk & 1)
    return error
