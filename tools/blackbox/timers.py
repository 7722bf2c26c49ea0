"""The times that the documents promise, in seconds."""

from dataclasses import dataclass

DRAIN = 2
VERDICT_SLACK = 4  # The most that a judge adds while it lacks a disk.
DRIFT = 0.001  # between any two hosts' clocks, at most
HUNG_WRITE = 5  # A disk that answers no write for this long is not ok.
ON_TIME = 0.5  # for a kill or a warning
TAKEN_OFFER_CLOSES = 25  # "Within about 20 s".
WATCH_DELAY = 4  # "About 0.25 s", with room for a busy machine.


@dataclass(frozen=True)
class Timers:
    renew: float
    expiry: float
    fence: float
    stall: float  # of every array, ridden out
    hang: float  # of the whole host, ridden out
    away: float  # between a daemon's death and its successor's start
    slow: float  # A latency of every array that is ridden out.
    pace: float  # How many times the default timers' least capacity a host needs.

    def failover(self, unanswered: bool, lacks_a_disk: bool = False) -> float:
        ripening = self.renew + 2 + VERDICT_SLACK if lacks_a_disk else 0
        return self.fence + DRAIN + 1 + ripening + (self.renew if unanswered else 0)

    @property
    def slow_failover(self) -> float:
        return self.fence + 5 + 25 * self.slow


PROFILES = {
    "default": Timers(renew=1, expiry=34, fence=36, stall=30, hang=10, away=30, slow=2, pace=1),
    "fast": Timers(renew=1, expiry=20, fence=22, stall=16, hang=6, away=15, slow=20 / 19, pace=5),
    "patient": Timers(renew=1, expiry=74, fence=76, stall=70, hang=20, away=70, slow=84 / 19,
                      pace=1),
}
# No document has a row for these, so the ride-outs keep the margins of `fast`.
SHORT = Timers(renew=1, expiry=6, fence=10, stall=3, hang=2, away=1, slow=6 / 19, pace=10)


def timers_named(name: str) -> Timers:
    return PROFILES.get(name, SHORT)


def format_options(name: str) -> list[str]:
    if name in PROFILES:
        return ["--timers", name]
    return ["--renew", str(SHORT.renew), "--fence", str(SHORT.fence)]
