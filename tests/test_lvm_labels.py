"""R563. A LUN that is in a shared volume group is no image, whoever shares its lease."""

import os
import struct
import subprocess

import pytest
from loop_devices import loop_device
from small_cluster import PATIENCE, Host, eventually
from test_bundles import attempt
from test_images import REFUSED
from test_users import needs_root

pytestmark = needs_root

MIB = 1 << 20
SHARED = 'vg {\nid = "group"\nseqno = 2\nlock_type = "sanlock"\n\nphysical_volumes {\n}\n}\n'
PLAIN = SHARED.replace('lock_type = "sanlock"\n', "")


def write_label(path, text, in_a_group=True, at=0):
    """With no `text`, it is a physical volume that keeps no copy of its group's metadata."""
    area = 4096
    label = b"LABELONE" + struct.pack("<24x40s8Q2I", b"pv", MIB, 0, 0, 0, area, 8192, 0, 0, 2,
                                      in_a_group)
    header = struct.pack("<24x4Q", area, 8192, 512 if text else 0, len(text))
    with open(path, "r+b") as file:
        for offset, part in (512, label), (area, header), (area + 512, text.encode()):
            os.pwrite(file.fileno(), part, at + offset)


@pytest.fixture
def backing(cluster):
    (file := cluster.folder / "lun").write_bytes(bytes(4 * MIB))
    return file


@pytest.fixture
def lun(backing):
    with loop_device(backing, "--partscan") as device:
        yield device


@pytest.fixture
def host(cluster, lun):
    cluster.format()
    (settings := cluster.folder / "tenure.toml").write_text(f'image_names."{lun}" = "lun"')
    alpha = Host(cluster, "alpha")
    alpha.start_daemon("--config", settings)
    alpha.await_event()
    return alpha


def test_a_lun_with_a_shared_groups_label_is_refused(host, lun, backing):
    assert attempt(host, "--image", lun, "--wait", "20") == 0
    with open(lun, "rb") as cached:
        cached.read()
        write_label(backing, SHARED)  # As another host would, behind this one's cache.
        for words in ["--image", lun], ["--shared-image", lun], [lun]:
            done = host.tenure("run", *words, "--wait", "20", "--", "true")
            assert done.returncode == REFUSED and "shared volume group" in done.stderr
    assert attempt(host, "--image", lun, "--nested-lvm", "--wait", "20") == 0


def test_even_if_the_group_gained_it_during_the_wait(host, lun, backing):
    adder = host.hold("--shared-image", lun, "--wait", "20")
    waiter = host.start_tenure("run", "--image", lun, "--wait", "60", "--", "true")
    eventually(lambda: "tenure_leases_waiting 1" in host.tenure("metrics").stdout)
    write_label(backing, SHARED)
    adder.stdin.close()
    assert waiter.wait(PATIENCE) == REFUSED


def test_or_has_only_a_partition_of_it(host, lun, backing):
    subprocess.run(["addpart", lun, "1", "2048", "4096"], check=True)
    write_label(backing, SHARED, at=MIB)
    assert attempt(host, "--image", lun, "--wait", "20") == REFUSED


@pytest.mark.parametrize("table", ["primary", "logical", "gpt"])
def test_even_one_that_this_host_has_not_found(host, lun, backing, table):
    """S311."""
    def entry(kind, start):
        return struct.pack("<4xB3xII48x", kind, start, 2048) + b"\x55\xaa"

    parts = {"primary": {446: entry(0x8e, 4096)},
             "logical": {446: entry(0x05, 2048), MIB + 446: entry(0x8e, 2048)},
             "gpt": {446: entry(0xee, 1), 512 + 72: struct.pack("<Q", 2),
                     1024 + 128 + 32: struct.pack("<Q", 4096)}}[table]
    with open(backing, "r+b") as file:
        for offset, data in parts.items():
            os.pwrite(file.fileno(), data, offset)
    for text, status in (PLAIN, 0), (SHARED, REFUSED):
        write_label(backing, text, at=2 * MIB)
        assert attempt(host, "--image", lun, "--wait", "20") == status


def test_only_a_label_that_may_be_a_shared_groups_counts(host, lun, backing):
    for text, in_a_group, status in (PLAIN, True, 0), ("", False, 0), ("", True, REFUSED):
        write_label(backing, text, in_a_group)
        assert attempt(host, "--image", lun, "--wait", "20") == status


def test_a_program_can_say_that_the_label_is_its_guests(host, lun, backing, python):
    write_label(backing, SHARED)
    program = python(host, """
        try:
            sys.exit(f"granted: {client.acquire(image=sys.argv[1], wait=20)}")
        except tenure.Refused:
            client.acquire(image=sys.argv[1], wait=20, nested_lvm=True).release()
        client.campaign("boss", image=sys.argv[1], wait=20, nested_lvm=True)
        """, lun)
    assert program.wait(2 * PATIENCE) == 0
