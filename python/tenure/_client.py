"""The client, and the context managers for what it is granted."""

from __future__ import annotations

import math
import sys
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from itertools import compress, starmap
from os import PathLike, fspath
from typing import TypeVar

from . import _native
from ._shares import Shares, User
from ._values import (Definition, Disconnected, Error, Holder, LeaseState, Loss, LostLease,
                      LostList, Refused, Request, mask_of)

FOREVER = math.inf

# The flags of a release, as in tenure.h.
WRITES_ABORTED, OFFERS_ONLY, END_OF_SCOPE = 1, 2, 8

# Leases, and the generation of each.
Grants = tuple[tuple[str | Request, ...], Sequence[int]]
T = TypeVar("T")
SomeHolding = TypeVar("SomeHolding", bound="Holding")


def microseconds(seconds: float) -> int:
    if not seconds >= 0:
        raise Refused(f"a time must be 0 or more seconds, not {seconds!r}")
    return math.ceil(min(seconds, 1e10) * 1e6)


def several(leases: Iterable[T]) -> tuple[T, ...]:
    # Either would be taken apart, into letters or into fields.
    if isinstance(leases, (str, Request)):
        raise TypeError("pass a list of leases, not one lease")
    return tuple(leases)


def name_of(lease: str | Request) -> str:
    return lease if isinstance(lease, str) else lease.name or lease.image or ""


def path_of(image: str | PathLike[str] | None) -> str | None:
    return None if image is None else fspath(image)


def writes_flag(aborted: bool) -> int:
    # In a `finally` or an `except`, nobody knows what the exception has cut short.
    return WRITES_ABORTED if aborted or sys.exc_info()[0] is not None else 0


def packed(generations: Iterable[int] | None) -> bytes | None:
    if isinstance(generations, memoryview):
        return generations.tobytes()
    return None if generations is None else array("Q", generations).tobytes()


class Canceller:
    """Ends the calls that it is passed to with `Cancelled`, later ones too."""

    def __init__(self) -> None:
        self._signal = _native.new_canceller()

    def cancel(self) -> None:
        """Safe from any thread, and in a signal handler."""
        _native.cancel(self._signal)


def signal_of(canceller: Canceller | None) -> _native.Signal | None:
    return None if canceller is None else canceller._signal


class Client:
    """A connection to this host's daemon. Times are in seconds.

    Any number of threads may use it at once, and none holds the GIL while it waits. Ctrl-C ends a
    wait, and leaves nothing held. A forked child may not use its parent's client.

    A lease is held until it is released, or until this process and all that it starts after
    connecting have exited. Closing the client releases nothing.
    """

    def __init__(self, socket: str | PathLike[str] | None = None) -> None:
        """The default is $TENURE_SOCKET, or else /run/tenure/tenured.sock."""
        self._open: _native.Connection | None = (
            _native.connect() if socket is None else _native.connect(socket))
        # The mark of the grant that last offered each name. Two shares can have one generation.
        self._offers: dict[str, object] = {}
        self._shares = Shares()

    def close(self) -> None:
        """Calls that are under way go on. The socket closes after the last."""
        self._open = None

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def _connection(self) -> _native.Connection:
        if (connection := self._open) is None:
            raise Disconnected("the client is closed")
        return connection

    def _ask(self, leases: tuple[str | Request, ...], model: Request, together: bool, wait: float,
             canceller: Canceller | None,
             finish: Callable[[Sequence[int], dict[int, Error]], T]) -> T:
        """Returns what `finish` makes of the grants. If it raises instead, nothing is held."""
        call = (self._connection, leases, model, together, microseconds(wait), signal_of(canceller))
        answers: list[tuple[bytes, dict[int, Error]]] = []
        try:
            # A signal handler can raise between a call and an assignment, but not inside this.
            answers.extend(starmap(_native.acquire, [call]))
            [(generations, errors)] = answers
            numbers = memoryview(generations).cast("Q")
            # A call that fails as a whole has one error, and no grant.
            if errors and (together or len(errors) < numbers.tolist().count(0)):
                raise errors.pop(0)
            return finish(numbers, errors)
        except BaseException:
            for generations, _ in answers:
                self._give_back(leases, memoryview(generations).cast("Q"))
            raise

    def _give_back(self, leases: tuple[str | Request, ...], generations: Sequence[int]) -> None:
        if any(generations):
            at_once = Canceller()
            at_once.cancel()
            with suppress(Error):
                self._release(tuple(compress(leases, generations)), filter(None, generations), 0,
                              at_once)

    def _take(self, request: Request, wait: float, canceller: Canceller | None,
              finish: Callable[[int], T]) -> T:
        def finish_one(generations: Sequence[int], errors: dict[int, Error]) -> T:
            if errors:
                raise errors.pop(0)
            return finish(generations[0])

        return self._ask((request,), request, False, wait, canceller, finish_one)

    def acquire(self, name: str = "", *, image: str | PathLike[str] | None = None,
                wait: float = 0, image_disks: Sequence[int] | None = None,
                shared: bool = False, presents: int = 0, value: bytes = b"",
                nested_lvm: bool = False, canceller: Canceller | None = None) -> Lease:
        """Takes one lease, and keeps trying for `wait`.

        With `image`, it keeps out that image's other users, guests included, by whatever path they
        name it. Its image disks are found, and its release waits only for that image. It then
        needs no `name`, and goes by that path. A LUN that has the label of a shared volume group is
        refused, unless `nested_lvm` says that a guest wrote it.

        A takeover waits until the `image_disks` (default: all) have drained the old holder's
        writes. With `shared`, any number of readers can hold the lease while no writer does. With
        `presents`, it takes the lease only if that generation is on offer. Anybody can read
        `value`, of up to 200 bytes, while the lease is held.
        """
        request = Request(name, image_disks, shared, presents, value, path_of(image), nested_lvm)
        return self._take(request, wait, canceller, partial(Lease, self, request))

    def acquire_all(self, leases: Iterable[str | Request], *, wait: float = 0,
                    image_disks: Sequence[int] | None = None, shared: bool = False,
                    canceller: Canceller | None = None) -> Leases:
        """Takes every lease or none, and cannot deadlock with another such call.

        `image_disks` and `shared` apply to the leases that are given by name.
        """
        asked = several(leases)
        model = Request("", image_disks, shared)
        return self._ask(asked, model, True, wait, canceller, partial(Leases, self, asked, shared))

    def acquire_each(self, leases: Iterable[str | Request], *, wait: float = 0,
                     image_disks: Sequence[int] | None = None, shared: bool = False,
                     canceller: Canceller | None = None) -> Leases:
        """Asks for each lease on its own merits. Those that fail are in the result's `errors`."""
        asked = several(leases)
        model = Request("", image_disks, shared)
        return self._ask(asked, model, False, wait, canceller, partial(Leases, self, asked, shared))

    def release(self, names: Iterable[str | Request], *, generations: Iterable[int] | None = None,
                aborted: bool = False, canceller: Canceller | None = None) -> None:
        """Frees leases, and closes offers. Pass `aborted` unless every write was acknowledged.

        With `generations`, one for each name, a call that comes late ends no newer grant or offer.
        """
        leases = several(names)
        with self._giving_up(leases):
            self._release(leases, generations, writes_flag(aborted), canceller)
        for lease in leases if self._offers and generations is None else ():
            self._offers.pop(name_of(lease), None)

    @contextmanager
    def _giving_up(self, leases: tuple[str | Request, ...], offers: bool = False) -> Iterator[None]:
        """A call by name that is interrupted still takes effect."""
        names = [name for name in map(name_of, leases if self._shares else ())
                 if name not in self._offers]
        try:
            yield
        except (Refused, TypeError, ValueError):
            names = []
            raise
        finally:
            self._shares.note_given_up(names, are_offered=offers)

    def _release(self, names: tuple[str | Request, ...], generations: Iterable[int] | None,
                 flags: int, canceller: Canceller | None) -> None:
        _native.release(self._connection, names, signal_of(canceller), packed(generations), flags)

    def close_offers(self, names: Iterable[str | Request], *,
                     generations: Iterable[int] | None = None,
                     canceller: Canceller | None = None) -> None:
        """As `release`, but it passes over each lease that is not on offer."""
        leases = several(names)
        self._release(leases, generations, OFFERS_ONLY, canceller)
        self._shares.offered.difference_update(map(name_of, leases))

    def offer(self, names: Iterable[str | Request], *, generations: Iterable[int] | None = None,
              canceller: Canceller | None = None) -> None:
        """Keeps leases for whoever presents their generations. Every write must have ended."""
        leases = several(names)
        with self._giving_up(leases, offers=True):
            self._offer(leases, generations, canceller)

    def _offer(self, names: tuple[str | Request, ...], generations: Iterable[int] | None,
               canceller: Canceller | None) -> None:
        _native.offer(self._connection, names, signal_of(canceller), packed(generations))

    def who_holds(self, names: Iterable[str], *,
                  canceller: Canceller | None = None) -> list[LeaseState]:
        """Reads a majority of disks. The result is in the order of `names`."""
        return _native.who_holds(self._connection, several(names), signal_of(canceller))

    def who_holds_images(self, paths: Iterable[str | PathLike[str]], *,
                         canceller: Canceller | None = None) -> list[LeaseState]:
        """The same for the images at those paths, whoever has them and by whatever path."""
        images = tuple(fspath(path) for path in several(paths))
        return _native.who_holds_images(self._connection, images, signal_of(canceller))

    def time_left(self, *, canceller: Canceller | None = None) -> float:
        """How long this client's leases are sure to stand. Each renewal extends it."""
        return _native.time_left(self._connection, signal_of(canceller))

    def await_loss(self, *, notice: float = 1, wait: float = FOREVER,
                   canceller: Canceller | None = None) -> Loss:
        """Returns once this client holds leases that are sure to stand for `notice` or less.

        It does so even if the daemon is dead or frozen. Stop writing and release them: at the
        expiry, holders are killed.
        """
        return _native.await_loss(self._connection, microseconds(notice), microseconds(wait),
                                  signal_of(canceller))

    def campaign(self, election: str, value: bytes = b"", *, wait: float = FOREVER,
                 image: str | PathLike[str] | None = None,
                 image_disks: Sequence[int] | None = None, nested_lvm: bool = False,
                 canceller: Canceller | None = None) -> Leadership:
        """Waits to be leader, and publishes `value`, such as this host's address.

        After a leader has failed, the next term begins only once the `image_disks` (default: all)
        have drained its writes. Pass `[]` if leaders write to none of the disks, or
        the one `image` that they write to.
        """
        request = Request(election, image_disks, value=value, image=path_of(image),
                          nested_lvm=nested_lvm)
        return self._take(request, wait, canceller, partial(Leadership, self, request))

    def leader(self, election: str, *, canceller: Canceller | None = None) -> Holder | None:
        """While a claim is undecided it waits, and after 3 s it raises Unavailable."""
        return _native.leader(self._connection, election, signal_of(canceller))

    def next_leader(self, election: str, seen: Holder | None = None, *, wait: float = FOREVER,
                    canceller: Canceller | None = None) -> Holder | None:
        """Returns the leader, or None, once its term or value is not the one `seen`."""
        term, value = (seen.generation, seen.value) if seen else (0, b"")
        return _native.watch(self._connection, election, term, value, microseconds(wait),
                             signal_of(canceller))

    def watch(self, election: str, *,
              canceller: Canceller | None = None) -> Iterator[Holder | None]:
        """Yields the leader now, and at each change. A short term may be passed over."""
        leader = self.leader(election, canceller=canceller)
        while True:
            yield leader
            leader = self.next_leader(election, leader, canceller=canceller)

    def lost(self, *, canceller: Canceller | None = None) -> LostList:
        """What dead hosts held, from a fresh read of the disks."""
        return _native.lost(self._connection, signal_of(canceller))

    def watch_lost(self, *, canceller: Canceller | None = None) -> Iterator[LostList]:
        """Yields the list now, and at each change."""
        token, last = 0, None
        while True:
            token = _native.watch_lost(self._connection, token, microseconds(FOREVER),
                                       signal_of(canceller))
            if (leases := self.lost(canceller=canceller)) != last:
                last = list(leases)
                yield leases

    # The rest are for root and the daemon's own user. Generation 0 stands for any.

    def forget(self, name: str, *, canceller: Canceller | None = None) -> None:
        """Takes a lease off the list for good. Raises `Outdated` if it is not lost."""
        _native.forget(self._connection, signal_of(canceller), name)

    def define(self, name: str, definition: Definition, generation: int = 0, *,
               canceller: Canceller | None = None) -> None:
        """Saves how to start the guest of a lease that any process on this host holds alone."""
        guest = definition.guest
        if not 0 <= guest.memory_bytes < 1 << 64:
            raise Refused(f"a guest cannot have {guest.memory_bytes} bytes of memory")
        _native.define(self._connection, signal_of(canceller), name, generation, guest.name,
                       guest.kind, guest.priority, guest.memory_bytes, mask_of(guest.image_disks),
                       definition.body)

    def mark_changing(self, name: str, generation: int = 0, *,
                      canceller: Canceller | None = None) -> None:
        """Call it before a change takes effect. The mark stays until the next `define`."""
        _native.mark_changing(self._connection, signal_of(canceller), name, generation)

    def undefine(self, name: str, generation: int = 0, *,
                 canceller: Canceller | None = None) -> None:
        """Leaves the lease with no definition."""
        _native.undefine(self._connection, signal_of(canceller), name, generation)

    def definition(self, name: str, generation: int = 0, *,
                   canceller: Canceller | None = None) -> Definition:
        """Of a lease that is held here, or is lost. It is refused unless that is ready."""
        return _native.definition(self._connection, signal_of(canceller), name, generation)

    def rescue(self, lease: LostLease, *, wait: float = 0,
               canceller: Canceller | None = None) -> int:
        """Wins it for this host if it is still lost at that generation, and returns the new one.

        The daemon keeps the grant for the next privileged request for it here. Until it is
        settled, it ends as lost again, however it ends.
        """
        return _native.rescue(self._connection, signal_of(canceller), lease.name, lease.generation,
                              mask_of(lease.image_disks), microseconds(wait))

    def settle(self, name: str, generation: int = 0, *,
               canceller: Canceller | None = None) -> None:
        """Makes a rescue an ordinary grant, which keeps the definition."""
        _native.settle(self._connection, signal_of(canceller), name, generation)

    def give_back(self, name: str, generation: int = 0, *,
                  canceller: Canceller | None = None) -> None:
        """Ends a rescue that no process has taken. The lease is lost again."""
        _native.give_back(self._connection, signal_of(canceller), name, generation)


class Holding:
    """Gives up its leases at the end of a `with` block.

    They stay held until each process that was started in the block has ended, but the block does
    not wait for that. After an exception, pending writes end first.
    """

    def __init__(self, client: Client) -> None:
        self._client = client
        self._released = False
        self._offered = False
        self._mark = object()  # Stands for it in the client, which must not keep it alive.
        self._scopes: list[int] = []
        self._user = User([])

    def _note_shares(self, names: list[str]) -> None:
        self._user.names = names
        self._client._shares.add(self._user)

    def _grants(self) -> Grants:
        raise NotImplementedError

    def release(self, *, aborted: bool = False, canceller: Canceller | None = None) -> None:
        """Frees the leases, or closes their offers. A second call does nothing."""
        self._end(writes_flag(aborted), canceller)

    def _end(self, flags: int, canceller: Canceller | None) -> None:
        released, self._released = self._released, True
        names, generations = self._end_offers() if self._offered else self._grants()
        shares = self._client._shares
        gone = [] if released else shares.remove(self._user)
        if gone and not self._offered:
            if offered := shares.offered.intersection(gone):
                self._client.close_offers(offered, canceller=canceller)
            left = [name_of(lease) not in gone for lease in names]
            names, generations = tuple(compress(names, left)), tuple(compress(generations, left))
        if names and not released:
            flags |= OFFERS_ONLY if self._offered else 0
            self._release_the_rest(tuple(names), list(generations), flags, canceller)

    def _release_the_rest(self, names: tuple[str | Request, ...], generations: list[int],
                          flags: int, canceller: Canceller | None) -> None:
        """A call is refused as a whole if the program has released one of these by its name."""
        try:
            self._client._release(names, generations, flags, canceller)
        except Refused:
            if len(names) == 1:
                raise
            errors = []
            for name, generation in zip(names, generations):
                try:
                    self._client._release((name,), [generation], flags, canceller)
                except Error as error:
                    errors.append(error)
            if len(errors) == len(names) and all(isinstance(each, Refused) for each in errors):
                raise
            for failure in errors:
                if not isinstance(failure, Refused):
                    raise failure from None

    def _end_offers(self) -> Grants:
        """Forgets and returns those that no later grant of this client has offered again."""
        offers = self._client._offers
        own = {name_of(lease): generation for lease, generation in zip(*self._grants())
               if offers.get(name_of(lease)) is self._mark}
        for name in own:
            offers.pop(name, None)
        return tuple(own), tuple(own.values())

    def _check(self, *, may_be_offered: bool = False) -> None:
        if self._released:
            raise Refused("this grant has been released")
        if self._offered and not may_be_offered:
            raise Refused("this grant has been offered")

    def offer(self, *, canceller: Canceller | None = None) -> None:
        """Keeps the leases for whoever presents their generations. Every write must have ended."""
        self._check()
        self._offered = True  # An offer that is interrupted still takes effect.
        names, generations = self._grants()
        try:
            self._client._offer(tuple(names), generations, canceller)
        except Refused:
            self._offered = False
            raise
        finally:
            if self._offered:
                self._client._offers.update(dict.fromkeys(map(name_of, names), self._mark))

    def __enter__(self: SomeHolding) -> SomeHolding:
        self._scopes.append(_native.enter_scope())
        self._user.is_in_a_block = True
        return self

    def __exit__(self, kind: object, *exception: object) -> None:
        if self._scopes:  # ExitStack.push() enters none.
            _native.leave_scope(self._scopes.pop())
        self._end(END_OF_SCOPE | (0 if kind is None else WRITES_ABORTED), None)


class Lease(Holding):
    """One grant. Tag writes with its `generation`."""

    def __init__(self, client: Client, request: Request, generation: int) -> None:
        super().__init__(client)
        self._request = request
        self.name = name_of(request)
        self.generation = generation
        if request.shared:
            client._shares.offered.discard(self.name if request.presents else "")
            self._note_shares([self.name])

    def _grants(self) -> Grants:
        return (self.name,), (self.generation,)

    def take_back(self, *, wait: float = 0, canceller: Canceller | None = None) -> None:
        """Resumes after `offer`, with a new generation. Raises `Outdated` if it was taken."""
        self._check(may_be_offered=True)
        request = self._request._replace(presents=self.generation)
        self._client._take(request, wait, canceller, self._resume)

    def _resume(self, generation: int) -> None:
        self._end_offers()
        self.generation, self._offered = generation, False

    def publish(self, value: bytes, *, canceller: Canceller | None = None) -> None:
        """Replaces the value that others read."""
        self._check()
        _native.publish(self._client._connection, self.name, self.generation, value,
                        signal_of(canceller))
        self._request = self._request._replace(value=value)

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {self.name!r}, generation {self.generation}>"


class Leadership(Lease):
    """One term as leader. It resigns at the end of a `with` block."""

    @property
    def term(self) -> int:
        return self.generation

    def resign(self, *, aborted: bool = False, canceller: Canceller | None = None) -> None:
        """Pass `aborted` unless every write was acknowledged."""
        self.release(aborted=aborted, canceller=canceller)


class Leases(Holding):
    """The grants of one call."""

    def __init__(self, client: Client, asked: tuple[str | Request, ...], shared: bool,
                 generations: Sequence[int], errors: dict[int, Error]) -> None:
        super().__init__(client)
        self._asked = asked
        self._generations = generations
        self._errors = errors
        if shared or set(map(type, asked)) != {str}:
            self._note_shares([name_of(lease) for lease in compress(asked, generations)
                               if (shared if isinstance(lease, str) else lease.shared)])

    @cached_property
    def _all_names(self) -> tuple[str, ...]:
        return tuple([lease if isinstance(lease, str) else name_of(lease) for lease in self._asked])

    @cached_property
    def generations(self) -> dict[str, int]:
        """Of the leases that were granted, by name, in the order of the call."""
        return {name: number for name, number in zip(self._all_names, self._generations) if number}

    @cached_property
    def errors(self) -> dict[str, Error]:
        """Why the others were not."""
        return {self._all_names[place]: error for place, error in self._errors.items()}

    def _grants(self) -> Grants:
        if not self._errors:
            return self._asked, self._generations
        granted = [place for place, number in enumerate(self._generations) if number]
        return (tuple(self._asked[place] for place in granted),
                [self._generations[place] for place in granted])

    def __repr__(self) -> str:
        return f"<Leases {self.generations}, failed {list(self.errors)}>"
