"""The black-box check's operator reads a refusal, which a command prints on stderr."""

import asyncio
import functools
import random
import sys
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

from conftest import ROOT

sys.path.insert(0, str(ROOT / "tools"))
from blackbox.cluster.boot import Boot  # noqa: E402
from blackbox.cluster.processes import Group, Reaper  # noqa: E402
from blackbox.play.faults import repair  # noqa: E402


async def repair_with(program, log):
    statuses = []
    group = Group(Reaper(lambda *_: None), log, {})
    boot = SimpleNamespace(group=group, _programs=SimpleNamespace(tenure=program))
    boot.tenure = functools.partial(Boot.tenure, boot)
    cluster = SimpleNamespace(
        timers=SimpleNamespace(fence=2), joined=lambda: [boot], boots={},
        record=SimpleNamespace(note=lambda _, disk, status: statuses.append(status)))
    await repair(cluster, SimpleNamespace(number=2), random.Random(1))
    group.kill()
    return statuses


def statuses_of_repairs(program, log):
    return asyncio.run(repair_with(program, log))


def test_a_refused_repair_is_tried_again_as_the_refusal_says(tmp_path):
    program = tmp_path / "tenure"
    program.write_text('#!/bin/sh\n[ "$4" = --vacated ] || { echo add --vacated >&2; exit 2; }\n')
    program.chmod(0o755)
    # The reaper adopts orphans for good, so it gets a process of its own.
    with ProcessPoolExecutor(1) as pool:
        assert pool.submit(statuses_of_repairs, program, tmp_path / "log").result() == [2, 0]
