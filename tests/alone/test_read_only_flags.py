"""A device is read-only while its lease ends, and no flag outlasts that.

A mount holds each lease between its first search for writers and its flag, so that a writer can
come just too late for that search. `scripts/test-san` has the same for the device mapper.
"""

import os
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, Host, eventually
from test_escapes import needs_cgroups
from test_late_writes import image, turn  # noqa: F401
from test_left_mounts import Volume
from test_named_images import Named
from test_page_cache import Lun
from test_restart import crash_and_resume
from test_strangers import kill
from test_users import needs_root, paused

# flake8: noqa: F811

pytestmark = [needs_root, needs_cgroups]


def is_flagged(device):
    return Path("/sys/block", Path(device).name, "ro").read_text() == "1\n"


@pytest.fixture
def device(cluster, turn):
    lun = Lun(cluster)
    yield lun.paths[0]
    subprocess.run(["blockdev", "--setrw", lun.paths[0]], check=True)
    lun.close()


@pytest.fixture
def pair(cluster, device):
    return Named(cluster, "loop", device)


def who(pair):
    return pair.alpha.tenure("who", "--image", pair.path).stdout


@contextmanager
def late_writer(cluster, pair, python):
    volume = Volume(cluster.folder, pair.path)
    holder = python(pair.alpha, "lease = client.acquire(image=sys.argv[1]); print(); input()", pair.path)
    assert holder.stdout.readline()
    try:
        subprocess.run(volume.mount, shell=True, check=True)
        holder.kill()
        eventually(lambda: "to be unmounted" in who(pair))
        assert not is_flagged(pair.path)
        with open(pair.path, "r+b", 0) as writer:
            volume.unmount()
            eventually(lambda: f"process {os.getpid()} to close its image" in who(pair))
            yield writer
    finally:
        volume.unmount()


def test_a_writer_that_races_the_release_is_refused_and_awaited(cluster, pair, python):
    with late_writer(cluster, pair, python) as writer:
        with pytest.raises(PermissionError):
            writer.write(b"x")
        assert not pair.moves(WRONG_RELEASE_SHOWS)
    assert pair.moves() and not is_flagged(pair.path)


@pytest.mark.parametrize("how", ["crash", "reload"])
def test_a_successor_waits_for_it_too_and_leaves_no_flag(cluster, pair, python, how):
    with late_writer(cluster, pair, python):
        assert is_flagged(pair.path)
        if how == "crash":
            crash_and_resume(pair.alpha)
        else:
            assert pair.alpha.tenure("restart").returncode == 0
        assert not pair.moves(WRONG_RELEASE_SHOWS)
    eventually(lambda: "free" in who(pair))
    assert not is_flagged(pair.path)


def test_nor_does_one_that_has_no_notes(cluster, pair, python):
    with late_writer(cluster, pair, python):
        assert is_flagged(pair.path)
        pair.alpha.daemon.kill()
    Host(cluster, "gamma").start_daemon()
    eventually(lambda: not is_flagged(pair.path))


def test_a_flag_that_somebody_else_has_set_stays(pair):
    subprocess.run(["blockdev", "--setro", pair.path], check=True)
    for _ in range(2):
        kill(pair.hold())
        eventually(lambda: "free" in who(pair))
        assert is_flagged(pair.path)


def is_ever_flagged(host, device, *words):
    seen, ended = threading.Event(), threading.Event()

    def watch():
        while not ended.is_set() and not seen.is_set():
            if is_flagged(device):
                seen.set()

    threading.Thread(target=watch).start()
    try:
        for _ in range(10):
            done = host.tenure("elect", *words, "--image", device, "--image-disk", "0", "--", "true")
            assert done.returncode == 0, done.stderr
    finally:
        ended.set()
    return seen.is_set()


def test_no_flag_meets_another_lease_of_the_same_device(cluster, device):
    """One that has no identity can have two."""
    cluster.format()
    [host] = cluster.join("alpha")
    assert is_ever_flagged(host, device, "one")
    other = host.start_tenure("elect", "other", "--image", device, "--image-disk", "0", "--", "sh",
                              "-c", "echo; exec cat")
    assert other.stdout.readline()
    assert not is_ever_flagged(host, device, "one")


def test_nor_the_daemons_own_disk(cluster, device):
    cluster.disks = [device]
    cluster.format("--allow-no-wwid")
    [host] = cluster.join("alpha")
    assert not is_ever_flagged(host, device, "one")


def waits_for_its_array(cluster, pair, python, ending):
    holder = python(pair.alpha, f"""
        lease = client.acquire(image=sys.argv[1], wait=60)
        print(); input()
        lease.{ending}()
        print(); input()
        """, pair.path)
    assert holder.stdout.readline() and pair.beta.gets("first", PATIENCE)
    with paused(cluster.servers[cluster.disks[0]]):
        print(file=holder.stdin, flush=True)
        state = eventually(lambda: [word for word in ("drain", "free", "offer") if word in who(pair)])
    assert holder.stdout.readline()
    return state[0] == "drain"


@pytest.mark.parametrize("ending", ["release", "offer"])
def test_a_clean_end_drains_if_nothing_counts_the_images_failed_writes(cluster, image, python,
                                                                       ending):
    image.resume()
    assert waits_for_its_array(cluster, Named(cluster, "loop", image.path), python, ending)


@pytest.mark.parametrize("ending", ["release", "offer"])
def test_but_not_if_none_can_have_failed(cluster, pair, python, ending):
    assert not waits_for_its_array(cluster, pair, python, ending)


@pytest.mark.parametrize("fails", [True, False])
def test_a_name_with_image_disks_drains_after_a_failure_that_its_command_ignored(cluster, hosts,
                                                                                 image, fails):
    alpha = hosts[0]
    image.resume()
    if fails:
        (cluster.folder / "fail").touch()
    assert all(host.gets("first", PATIENCE) for host in hosts)
    time.sleep(6)  # A new daemon cannot tell what the kernel's log is leaving out.
    run = alpha.start_tenure(
        "run", "vm", "--image-disk", "0", "--", "sh", "-c",
        f"dd if=/dev/zero of={image.path} count=1 oflag=direct; echo; exec cat")
    assert run.stdout.readline()
    with paused(cluster.servers[cluster.disks[0]]):
        run.stdin.close()
        eventually(lambda: alpha.status("vm")["leases"][0]["state"] in ("draining", "free"))
        assert alpha.status("vm")["leases"][0]["state"] == ("draining" if fails else "free")


@pytest.mark.parametrize("array, drains", [(0, True), (1, False), (None, True)])
def test_an_unmapped_name_drains_the_array_of_a_device_that_has_failed(cluster, image, array,
                                                                       drains):
    """R102. The first array is silent, and the device is on that, on another, or on any."""
    image.resume()
    (cluster.folder / "fail").touch()
    cluster.format()
    alpha, settings = Host(cluster, "alpha"), cluster.folder / "tenure.toml"
    settings.write_text("" if array is None else f'image_disks."{image.path}" = [{array}]')
    alpha.start_daemon("--config", settings)
    alpha.await_event()
    run = alpha.start_tenure("run", "vm", "--wait", "60", "--", "sh", "-c",
                             f"dd if=/dev/zero of={image.path} count=1 oflag=direct; echo; exec cat")
    assert run.stdout.readline()
    with paused(cluster.servers[cluster.disks[0]]):
        run.stdin.close()
        if drains:
            eventually(lambda: "may have failed" in alpha.tenure("who", "vm").stdout)
        assert alpha.gets("vm", WRONG_RELEASE_SHOWS if drains else PATIENCE) != drains
    assert alpha.gets("vm", PATIENCE)
