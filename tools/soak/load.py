"""What the clients ask for. It is the same from start to end, whatever is broken."""

import itertools

from .plan import LEASES_PER_HOST, SET_UP, Script, calm_tag, own_leases

# A second, for each host.
CHURN = 1 / 4
HANDOVERS = 1 / 160
CROWDS = 1 / 400
ELECTIONS = 1 / 800


def add_load(script: Script) -> None:
    plan = script.plan
    start = SET_UP * plan.fence
    for host in range(plan.hosts):
        take_own_leases(script, host, start / 2 * host / plan.hosts, start)
    _churn(script, start)
    for number, at in enumerate(script.arrivals(start, plan.end, HANDOVERS * plan.hosts)):
        _handover(script, at, f"guest-{number % (2 * plan.hosts)}")
    for at in script.arrivals(start, plan.end, CROWDS * plan.hosts):
        _crowd(script, at)
    for at in script.arrivals(start, plan.end, ELECTIONS * plan.hosts):
        script.add(at, "campaign", hosts=[script.host() for _ in range(3)], hold=1, tag="election",
                   election=f"election-{script.random.randrange(plan.hosts // 40 + 1)}")


def take_own_leases(script: Script, host: int, at: float, until: float) -> None:
    written, *quiet = own_leases(host)
    script.add(at, "acquire", hosts=[host], leases=[written], wait=until - at, write_every=1,
               tag="own")
    script.add(at, "acquire", hosts=[host], leases=quiet, wait=until - at, tag="own")


def _churn(script: Script, start: float) -> None:
    """Single attempts on names of Zipf's popularity. Those in a calm measure the waits."""
    plan, calms = script.plan, script.plan.calms
    names = range(LEASES_PER_HOST * plan.hosts)
    weights = list(itertools.accumulate((rank + 1) ** -0.8 for rank in names))
    for at in script.arrivals(start, plan.end, CHURN * plan.hosts):
        host = script.random.choice(plan.busy) if script.chance(0.5) else script.host()
        name = script.random.choices(names, cum_weights=weights)[0]
        tag = next((calm_tag(i) for i, (a, b) in enumerate(calms) if a <= at < b), "churn")
        script.add(at, "acquire", hosts=[host], leases=[f"churn-{name}"], hold=0.01, tag=tag,
                   write_every=1 if script.chance(0.1) else None)


def _handover(script: Script, at: float, lease: str) -> None:
    giver, receiver = script.random.sample(range(script.plan.hosts), 2)
    script.add(at, "acquire", hosts=[giver], leases=[lease], wait=1, hold=5, write_every=0.5,
               tag="guest")
    script.add(at + 2, "handover", from_=giver, to=receiver, leases=[lease], wait=5, tag="handover")
    if script.chance(0.2):
        script.add(at + script.random.uniform(1, 4), "release", hosts=[giver, receiver],
                   leases=[lease])


def _crowd(script: Script, at: float) -> None:
    """Writers, readers, and callers that want two leases or none, all wait for the same ones."""
    pair = [f"hot-{n}" for n in script.random.sample(range(script.plan.hosts // 8 + 2), 2)]
    for _ in range(5):
        together = script.chance(0.2)
        script.add(at, "acquire", hosts=[script.host()], leases=pair if together else pair[:1],
                   together=together, shared=script.chance(0.3), wait=10, hold=0.05,
                   write_every=0.02, tag="crowd")
