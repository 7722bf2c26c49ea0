"""What calls take, return and raise."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple


class Request(NamedTuple):
    """One lease of a call for several, with options of its own. They are as for `acquire`."""

    name: str = ""
    image_disks: Sequence[int] | None = None
    shared: bool = False
    presents: int = 0
    value: bytes = b""
    image: str | None = None


@dataclass(frozen=True)
class Holder:
    """A host that holds a lease. For a leader, `generation` is the term."""

    host_name: str
    host_id: int
    epoch: int
    generation: int
    shared: bool
    value: bytes
    pid: int = 0  # Of the process that asked for it, on that host. 0 if unknown.
    # Estimates in seconds, for people. Both are 0 unless its host is known to be late.
    silent_for: float = field(default=0.0, compare=False)
    moves_in: float = field(default=0.0, compare=False)  # If that lasts. Also 0 if not known.


@dataclass(frozen=True)
class LeaseState:
    """`holder` holds the lease alone, `readers` share it, and `claimants` are taking it.

    A claimant may have its grant already, with the generation shown. `state` is one of free,
    claimed, held, shared, offered, ending and draining. Once `last_holder` has ended, `waits_for`
    says why nobody can be granted the lease yet.
    """

    name: str
    holder: Holder | None
    readers: tuple[Holder, ...]
    offered: bool
    claimants: tuple[Holder, ...]
    state: str = "free"
    waits_for: str | None = None
    last_holder: Holder | None = None
    undrained: tuple[int, ...] = ()
    image_disks: tuple[int, ...] = ()
    image: str | None = None  # For an image's lease: the path by which its holder has it.
    guest: str | None = None

    @property
    def free(self) -> bool:
        return not (self.holder or self.readers or self.claimants or self.waits_for)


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


def disks_in(mask: int) -> tuple[int, ...]:
    return tuple(disk for disk in range(mask.bit_length()) if mask >> disk & 1)


def make_lease_state(name: str, holder: Holder | None, readers: tuple[Holder, ...], offered: bool,
                     claimants: tuple[Holder, ...], state: str, waits_for: str | None,
                     last_holder: Holder | None, undrained: int, image_disks: int,
                     image: str | None, guest: str | None) -> LeaseState:
    return LeaseState(name, holder, readers, offered, claimants, state, waits_for, last_holder,
                      disks_in(undrained), disks_in(image_disks), image, guest)


def make_error(code: int, message: str, lease: str | None, holder: Holder | None,
               disks: int) -> Error:
    error = BY_CODE.get(code, Error)(message)
    error.lease = lease
    error.holder = holder
    error.disks = disks_in(disks)
    return error
