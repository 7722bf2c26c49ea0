"""A holder must not read what its host cached before another host had the lease."""

import subprocess

import pytest
from loop_devices import without_old_flag
from small_cluster import PATIENCE
from test_users import needs_root

pytestmark = needs_root


@pytest.fixture
def stale(cluster):
    """A loop device whose cache says "old", while its storage says "new"."""
    store = cluster.folder / "store"
    store.write_bytes(b"old".ljust(1 << 20))
    made = subprocess.run(["losetup", "--find", "--show", store], capture_output=True, text=True)
    if made.returncode != 0:
        pytest.skip("needs the right to use loop devices")
    path = without_old_flag(made.stdout.strip())
    # The last close of a device would drop its cache.
    with open(path, "rb", buffering=0) as keeper:
        subprocess.run(["losetup", "--detach", path], check=True)
        assert keeper.read(3) == b"old"
        with open(store, "r+b") as other_host:
            other_host.write(b"new")
        yield path


@pytest.mark.parametrize("words", [
    ["vm", "--", "head", "-c3", "{}"],
    ["vm", "--", "dd", "if={}", "bs=3", "count=1"],
    ["--shared", "vm", "--", "sh", "-c", "head -c3 <{};"],
], ids=["word", "option", "script"])
def test_a_command_reads_the_device_that_it_names_afresh(hosts, stale, words):
    """With any image disk, the daemon would drop them all."""
    words = [word.format(stale) for word in words]
    assert hosts[0].tenure("run", "--image-disk=none", *words).stdout == "new"


def test_a_lease_that_is_named_for_a_device_drops_its_cache(hosts, stale, python):
    program = python(hosts[0], """
with client.acquire(sys.argv[1], image_disks=[]), open(sys.argv[1]) as image:
    print(image.read(3))
""", stale)
    assert program.stdout.readline() == "new\n"


def test_the_client_drops_it_itself(cluster, hosts, stale):
    """Any daemon on this machine may drop it too, which would hide a client that does not."""
    traced = subprocess.run(
        ["strace", "-fy", "--trace=/fadvise", cluster.bin_dir / "tenure", "run", stale,
         "--image-disk=none", "--wait", str(PATIENCE), "--", "true"],
        env=hosts[0].environment, capture_output=True, text=True, check=True)
    assert f"<{stale}>, 0, 0, POSIX_FADV_DONTNEED" in traced.stderr
