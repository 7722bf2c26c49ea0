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
    nested_lvm: bool = False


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


@dataclass(frozen=True)
class Guest:
    """What a placer needs to know of a guest. `kind` says what starts it, such as "libvirt"."""

    name: str = ""
    kind: str = ""
    priority: int = 0
    memory_bytes: int = 0
    image_disks: tuple[int, ...] = ()


@dataclass(frozen=True)
class Definition:
    """`body` is any bytes, up to 256 KiB, which only root may read."""

    guest: Guest
    body: bytes


@dataclass(frozen=True)
class LostLease:
    """A lease that was held alone when its host died, and has not been granted since.

    The generation and the host are those of the last rescue that failed, if there was one.
    `definition` is none, changing or ready.
    """

    name: str
    generation: int
    host_name: str
    host_id: int
    image_disks: tuple[int, ...]
    definition: str
    guest: Guest | None
    tries: int  # The rescues that have failed since it last ran.
    hosts_lost: int  # That have died with it, since it last ran for 10 minutes.


class LostList(list[LostLease]):
    """By name. `unlisted` is how many more their hosts had no room to list."""

    def __init__(self, leases: Sequence[LostLease] = (), unlisted: int = 0) -> None:
        super().__init__(leases)
        self.unlisted = unlisted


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
    """The generation presented is not on offer, and never will be. Or it is not lost."""


BY_CODE: dict[int, type[Error]] = {
    1: Busy, 2: Timeout, 3: Unavailable, 4: Refused, 5: Cancelled, 6: Disconnected, 7: Outdated}


def disks_in(mask: int) -> tuple[int, ...]:
    return tuple(disk for disk in range(mask.bit_length()) if mask >> disk & 1)


def mask_of(disks: Sequence[int]) -> int:
    if not all(0 <= disk < 32 for disk in disks):
        raise Refused(f"no such image disk among {disks!r}")
    return sum(1 << disk for disk in set(disks))


def make_lease_state(name: str, holder: Holder | None, readers: tuple[Holder, ...], offered: bool,
                     claimants: tuple[Holder, ...], state: str, waits_for: str | None,
                     last_holder: Holder | None, undrained: int, image_disks: int,
                     image: str | None, guest: str | None) -> LeaseState:
    return LeaseState(name, holder, readers, offered, claimants, state, waits_for, last_holder,
                      disks_in(undrained), disks_in(image_disks), image, guest)


def make_guest(name: str, kind: str, priority: int, memory_bytes: int, image_disks: int) -> Guest:
    return Guest(name, kind, priority, memory_bytes, disks_in(image_disks))


def make_lost_lease(name: str, generation: int, host_name: str, host_id: int, image_disks: int,
                    definition: str, guest: Guest | None, tries: int, hosts_lost: int) -> LostLease:
    return LostLease(name, generation, host_name, host_id, disks_in(image_disks), definition,
                     guest, tries, hosts_lost)


def make_error(code: int, message: str, lease: str | None, holder: Holder | None,
               disks: int) -> Error:
    error = BY_CODE.get(code, Error)(message)
    error.lease = lease
    error.holder = holder
    error.disks = disks_in(disks)
    return error
