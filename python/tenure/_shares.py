"""Who uses each of a client's shares.

Shares of one lease have one generation, so a release by name does not say which it means, and a
`with` block whose own is gone must not end another's. The rule is that of the library's Guards,
which the C interface lacks: a thread gives up the newest share that it took. If a block has that
one, the next of that lease's blocks to end releases nothing.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from threading import RLock, get_ident


@dataclass(eq=False)
class User:
    """Stands for a holding, which the client must not keep alive."""
    names: list[str]
    thread: int = field(default_factory=get_ident)
    is_in_a_block: bool = False


class Shares:
    def __init__(self) -> None:
        self._lock = RLock()  # A signal handler may release.
        self._users: dict[str, list[User]] = {}  # The oldest first.
        self._spent: Counter[str] = Counter()  # So many of the blocks' shares are gone.
        self.offered: set[str] = set()  # By name.

    def __bool__(self) -> bool:
        return bool(self._users or self.offered)

    def add(self, user: User) -> None:
        with self._lock:
            for name in user.names:
                self._users.setdefault(name, []).append(user)

    def note_given_up(self, names: Iterable[str], *, are_offered: bool = False) -> None:
        with self._lock:
            for name in names:
                users = self._users.get(name, [])
                if name in self.offered:  # A release closes the offer first.
                    self.offered.remove(name)
                    continue
                if users and are_offered:
                    self.offered.add(name)
                loose = [user for user in users if not user.is_in_a_block]
                own = [user for user in users if user.thread == get_ident()]
                is_one_left = len(users) - len(loose) > self._spent[name]
                meant = (own if is_one_left else []) or loose
                if meant and not meant[-1].is_in_a_block:
                    self._forget(meant[-1], name)
                elif users:
                    self._spent[name] += 1

    def remove(self, user: User) -> list[str]:
        """Returns the names of which it has no share left."""
        gone = []
        with self._lock:
            for name in user.names:
                users = self._users.get(name, [])
                # A release by name may have been taken for its own, and meant another's.
                meant = [user] if user in users else [one for one in users if not one.is_in_a_block]
                if meant:
                    self._forget(meant[-1], name)
                if user.is_in_a_block and self._spent[name]:
                    self._spent -= Counter([name])
                    gone.append(name)
        return gone

    def _forget(self, user: User, name: str) -> None:
        self._users[name].remove(user)
        if not self._users[name]:
            del self._users[name]
