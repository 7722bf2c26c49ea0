"""Disks of releases 0.4.0 and 0.4.1 open as they are. format3/make.py says what they hold."""

import calendar
import json
import lzma
import time
from pathlib import Path

import pytest
from small_cluster import eventually
from test_lost import finish, lost
from test_restored_backups import header


@pytest.fixture(params=["0.4.0", "0.4.1"])
def released(request):
    return Path(__file__).parent / "format3" / request.param


@pytest.fixture
def disks(cluster, released):
    cluster.disks = [cluster.folder / f"lock{number}" for number in range(3)]
    for file in cluster.disks:
        file.write_bytes(lzma.decompress((released / f"{file.name}.xz").read_bytes()))
    return cluster.disks


@pytest.mark.parametrize("maintained", [False, True], ids=["as they are", "maintained"])
def test_no_guest_and_no_generation_is_lost(cluster, released, disks, python, maintained):
    generations = json.loads((released / "generations.json").read_text())
    if maintained:
        done = cluster.tenure("maintain", "--keep-lost", *disks)
        assert done.returncode == 0, done.stderr
    [host] = cluster.join("alpha", until="joined")
    assert host.gets("new", wait=55)

    eventually(lambda: "web" in lost(host))
    assert {name: lease["generation"] for name, lease in lost(host).items()} == generations
    finish(python(host, f"""
        for guest in "db", "web":
            definition = client.definition(guest)
            assert definition.body.decode() == "<" + guest + "/>"
            assert definition.guest.memory_bytes == 2 << 30
        assert client.acquire("plain", wait=30).generation > {max(generations.values())}
        """))


@pytest.mark.parametrize("released", ["0.4.0"], indirect=True)
def test_generations_rise_past_maintenances_of_that_release_which_a_restore_undid(cluster, disks):
    """R500. Its floors began at 2**50 in 2026, and each of its maintenances added 2**45."""
    since = time.time() - calendar.timegm((2026, 1, 1, 0, 0, 0))
    assert cluster.tenure("maintain", "--keep-lost", *disks).returncode == 0
    assert header(cluster, disks[0])["floor"] > 2**50 + 4e6 * since + 60 * 2**45
