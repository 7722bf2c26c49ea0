"""`tenure maintain` on disks that earlier releases wrote. format*/make.py say what they hold."""

import gzip
import json
import os
import struct
from pathlib import Path

import pytest
from small_cluster import PATIENCE, Host
from test_doctor import findings
from test_maintenance import generation, start_maintenance
from test_paths import size_needed

FIRST, SECOND = Path(__file__).parent / "format1", Path(__file__).parent / "format2"
SECTOR = {"narrow": 512, "wide": 4096}
either_format = pytest.mark.parametrize("old", [FIRST, SECOND], ids=lambda folder: folder.name)


def unpack(old, file):
    file.write_bytes(gzip.decompress((old / f"{file.name}.gz").read_bytes()))
    return file


def old_disks(cluster, old, name, size=0):
    cluster.disks = [unpack(old, cluster.folder / f"{name}{number}") for number in range(3)]
    for file in cluster.disks:
        os.truncate(file, max(size, file.stat().st_size))
    return cluster.disks


def version_as_old_programs_read_it(file, sector):
    """In the second copy of each header that they look for."""
    contents = file.read_bytes()
    [found] = {struct.unpack_from("<7sI", contents, (number + 1) * sector - 512 + 20)
               for number in (1, 4353)}
    return found


@either_format
@pytest.mark.parametrize("name", SECTOR)
def test_it_can_be_killed_and_run_again_and_generations_still_rise(cluster, old, name):
    size = size_needed(cluster, "--sector-size", str(SECTOR[name])) if old == FIRST else 0
    files = old_disks(cluster, old, name, size)
    start_maintenance(cluster).kill()

    done = cluster.tenure("maintain", *files)
    assert "Revision 2: 6 host IDs, renewals every 1 s, fence time 16 s" in done.stdout, done.stderr
    assert "now have format 3" in done.stdout
    assert {version_as_old_programs_read_it(file, SECTOR[name]) for file in files} == {
        (b"\x06tenure", 3)}
    before = json.loads((old / "generations.json").read_text())[name]
    assert generation(cluster.join("alpha")[0]) > before


@either_format
def test_every_program_says_what_to_run_and_writes_nothing(cluster, old):
    files = old_disks(cluster, old, "narrow")
    before = [file.read_bytes() for file in files]
    host = Host(cluster, "alpha")
    assert host.start_daemon().wait(PATIENCE) == 1
    assert "run `tenure maintain` to upgrade it" in host.log()
    assert "run `tenure maintain` to upgrade it" in cluster.tenure("dump", *files).stdout
    assert "format of an earlier release" in findings(cluster, "disk-identity", *files)[0]
    assert "already belongs" in cluster.tenure("format", *files).stderr
    assert [file.read_bytes() for file in files] == before


def test_an_array_whose_disk_missed_it_is_not_declared_gone_while_it_answers(cluster):
    old_disks(cluster, FIRST, "narrow", size=16 << 20)
    assert cluster.tenure("maintain", *cluster.disks, "--without", "2").returncode == 0
    [alpha] = cluster.join("alpha")
    done = alpha.tenure("disk", "gone", "2")
    assert done.returncode == 2 and "still reaches it" in done.stderr


@either_format
def test_a_disk_that_missed_it_needs_only_a_repair(cluster, old):
    files = old_disks(cluster, old, "narrow", size=16 << 20)
    commands = ["doctor", *files], ["status", *(f"--disk={file}" for file in files)]
    assert "tenure maintain" in cluster.tenure(*commands[0]).stdout
    assert cluster.tenure("maintain", *files, "--without", "2", "--allow-no-wwid").returncode == 0
    for command in commands:
        advice = cluster.tenure(*command).stdout
        assert "tenure disk repair 2" in advice and "tenure maintain" not in advice


def test_it_changes_nothing_on_disks_that_are_too_small(cluster):
    files = old_disks(cluster, FIRST, "narrow")
    before = [file.read_bytes() for file in files]
    done = cluster.tenure("maintain", *files)
    assert done.returncode == 2 and f"needs {size_needed(cluster)}. Grow it" in done.stderr
    assert [file.read_bytes() for file in files] == before


def test_a_hundred_hosts_fit_on_the_disks_that_they_had(cluster):
    """That cluster had no hosts, so its one disk is small when compressed."""
    file = unpack(FIRST, cluster.folder / "hundred")
    done = cluster.tenure("maintain", file)
    assert "121 host IDs" in done.stdout and "so that it fits on them: 13" in done.stdout, done
    cluster.disks = [file]
    assert cluster.join("alpha")[0].gets("vm")


def test_those_of_format_2_fit_too_and_get_the_timers_that_are_given(cluster):
    file = unpack(SECOND, cluster.folder / "hundred")
    done = cluster.tenure("maintain", file, "--renew", "10", "--fence", "44")
    assert "129 host IDs, renewals every 10 s, fence time 44 s" in done.stdout, done
    cluster.disks = [file]
    assert cluster.join("alpha")[0].gets("vm")
