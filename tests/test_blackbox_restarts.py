"""The black-box check crashes no daemon before the clients that wait through it have started."""

import asyncio
import random
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock

from conftest import ROOT

sys.path.insert(0, str(ROOT / "tools"))
from blackbox.play import restarts  # noqa: E402


def test_a_host_that_is_slow_to_take_its_leases_holds_back_every_crash(monkeypatch):
    steps = []

    async def answered(job, cluster, boot):
        await asyncio.sleep(0.2 * boot.host)
        return None, 1

    async def run(job, cluster, boot):
        steps.append("heir")

    async def crash(*_):
        steps.append("crash")

    monkeypatch.setattr(restarts.Job, "answered", answered)
    monkeypatch.setattr(restarts.Job, "run", run)
    monkeypatch.setattr(restarts.Job, "kill", lambda *_: None)
    monkeypatch.setattr(restarts, "kill_and_restart", crash)
    for name in ("_offer_until", "upgrade", "see_who_survives"):
        monkeypatch.setattr(restarts, name, AsyncMock())
    boots = [SimpleNamespace(host=host, next_renewal=AsyncMock(),
                             group=SimpleNamespace(alive=False)) for host in range(2)]
    cluster = SimpleNamespace(joined=lambda: boots, dice=random.Random,
                              timers=SimpleNamespace(renew=0.15, fence=1, away=0))

    asyncio.run(restarts.restart_every_daemon(cluster, SimpleNamespace(images=[], elections=[]), 0))
    assert steps[:6] == ["heir"] * 4 + ["crash"] * 2
