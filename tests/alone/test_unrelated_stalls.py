"""A stalled device or file system holds up only the holders that can have written to it."""

import os
import signal
import subprocess
import sys
import time

import pytest
from sanlock_driver import Guest, resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_late_writes import (WRITERS, assert_held_until_written, image,  # noqa: F401
                              kill_writer, start_writing, turn)
from test_lease_states import join
from test_libvirt_library import library, library_path  # noqa: F401
from test_users import needs_root

pytestmark = needs_root


@pytest.fixture
def healthy(cluster):
    """A loop device that answers."""
    (cluster.folder / "healthy").write_bytes(bytes(1 << 20))
    path = subprocess.check_output(["losetup", "--find", "--show", cluster.folder / "healthy"],
                                   text=True).strip()
    with open(path, "rb"):
        subprocess.run(["losetup", "--detach", path], check=True)
        yield path


@pytest.mark.parametrize("target", ["file", "device"])
def test_a_stalled_device_holds_up_no_holder_that_wrote_elsewhere(
        cluster, hosts, image, healthy, python, target):  # noqa: F811
    alpha, beta = hosts
    kill_writer(alpha, [*WRITERS["cache"], image.path])
    eventually(image.asked)
    path = healthy if target == "device" else cluster.folder / "log"

    run = alpha.start_tenure("run", "other", "--", "dd", "if=/dev/zero", f"of={path}", "count=1")
    assert run.wait(PATIENCE) == 0 and beta.gets("other")

    program = python(alpha, """
with client.acquire("other"), open(sys.argv[1], "r+b") as file:
    file.write(b"x")
""", path)
    assert program.wait(PATIENCE) == 0 and beta.gets("other")
    assert not image.written()


@pytest.fixture
def file_system(cluster, image):  # noqa: F811
    """Makes ext4 on the image. The result mounts it, and returns a file there."""
    folder = cluster.folder / "ext4"
    folder.mkdir()

    image.resume()
    subprocess.run(["mkfs.ext4", "-qF", "-O", "^has_journal", image.path], check=True)

    def mount():
        subprocess.run(["mount", image.path, folder], check=True)
        (folder / "file").write_text("x")
        # Linux counts no write to a page that is dirty already.
        subprocess.run(["sync", "--file-system", folder], check=True)
        return folder / "file"

    yield mount
    image.resume()
    subprocess.run(["umount", folder], check=True)


@pytest.mark.parametrize("restart", [True, False])
def test_a_stalled_file_system_of_the_hosts_holds_up_no_killed_holder(
        hosts, image, file_system, restart):  # noqa: F811
    alpha, beta = hosts
    file = file_system()
    if restart:
        assert alpha.tenure("restart").returncode == 0
    with open(file, "a") as unrelated:
        unrelated.write("x")
    image.stall()  # Only now, as any call there could hang behind a stalled write.
    holder = alpha.hold("vm")
    holder.kill()
    os.kill(holder.command, signal.SIGKILL)
    assert beta.gets("vm", wait=PATIENCE) and not image.written()


def test_a_file_system_that_was_mounted_under_the_lease_is_written_back(
        hosts, image, healthy, file_system):  # noqa: F811
    """The command names another device, or the mount itself would keep the lease."""
    alpha, beta = hosts
    time.sleep(0.1)  # So that the clock of file times shows mkfs as earlier than the grant.
    write = "import os; print(os.getpid(), flush=True); open(input(), 'a').write('x')"
    run, _ = start_writing(alpha, [sys.executable, "-c", write, healthy])
    file = file_system()
    image.stall()
    print(file, file=run.stdin, flush=True)
    assert not beta.gets("vm", wait=2) and not image.written()
    image.resume()
    assert beta.gets("vm", wait=PATIENCE) and image.written()


@pytest.fixture
def mapped(cluster, image):  # noqa: F811
    """Two hosts whose map puts the image on the array of disk 1, where a dead holder has a page."""
    cluster.format()
    hosts = [join(cluster, name, settings=f'[image_disks]\n"{image.path}" = [1]\n')
             for name in ["alpha", "beta"]]
    run, command = start_writing(hosts[0], [*WRITERS["cache"], image.path], "--image-disk", "1")
    os.kill(run.pid, signal.SIGKILL)
    os.kill(command, signal.SIGKILL)
    eventually(lambda: "the page cache of" in hosts[0].tenure("status").stdout)
    return hosts


@pytest.mark.parametrize("run_is_killed", [True, False])
def test_a_stalled_array_holds_up_only_the_leases_that_name_it(
        mapped, image, run_is_killed):  # noqa: F811
    alpha, beta = mapped
    for lease, disks in [("both", "0,1"), ("elsewhere", "0")]:
        holder = alpha.hold(lease, "--image-disk", disks)
        if run_is_killed:
            holder.kill()
        os.kill(holder.command, signal.SIGKILL)
    assert beta.gets("elsewhere", wait=PATIENCE)
    assert not beta.gets("both", wait=WRONG_RELEASE_SHOWS) and not beta.gets("vm")
    image.resume()
    assert beta.gets("both", wait=PATIENCE) and beta.gets("vm", wait=PATIENCE)


def test_a_stalled_array_holds_up_no_guest_of_another_even_after_a_restart(
        cluster, mapped, image, library):  # noqa: F811
    alpha, beta = mapped
    guest = Guest(library, alpha.socket, cluster.start("sleep", "600"), [resource("elsewhere")])
    guest.resume()
    assert alpha.tenure("restart").returncode == 0
    guest.destroy()
    assert beta.gets("guests/elsewhere", wait=PATIENCE) and not image.written()


def test_a_stalled_device_holds_up_no_command_that_became_another_and_wrote_nothing(
        hosts, image):  # noqa: F811
    kill_writer(hosts[0], [*WRITERS["cache"], image.path])
    eventually(image.asked)
    command = ["run", "other", "--", "sh", "-c", "exec true"]
    # A new access time on one of their files would count as a write.
    subprocess.run(command[3:], check=True)
    assert hosts[0].start_tenure(*command).wait(PATIENCE) == 0


def test_a_device_that_is_stalled_under_many_pages_holds_up_no_grant(hosts, image):  # noqa: F811
    """Dropping its pages begins by sending them, and its queue has no room for so many."""
    with open(image.path, "r+b") as unrelated:
        for page in range(0, 256, 2):
            os.pwrite(unrelated.fileno(), bytes(4096), page * 4096)
    for lease in ["first", "second"]:
        hosts[0].hold(lease)
    assert image.asked() and not image.written()


def test_it_holds_up_one_that_wrote_through_a_descriptor_that_it_was_handed(
        cluster, hosts, image):  # noqa: F811
    """The holder opened nothing, and its node is none of the host's."""
    with open(image.make_node(), "r+b") as handed:
        run = cluster.start(cluster.bin_dir / "tenure", "run", "vm", "--image-disk", "0", "--",
                            "sh", "-c", "printf x >&0; echo; kill -9 $$", stdin=handed,
                            stdout=subprocess.PIPE, env=hosts[0].environment)
    assert run.stdout.readline() == "\n"
    assert_held_until_written(hosts[1], image)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="D31: nothing shows which devices a killed holder wrote to")
def test_a_stalled_device_holds_up_no_killed_holder_that_wrote_nothing(hosts, image):  # noqa: F811
    alpha, beta = hosts
    with open(image.path, "r+b") as unrelated:
        unrelated.write(b"x")
    holder = alpha.hold("vm", "--image-disk", "0")
    holder.kill()
    os.kill(holder.command, signal.SIGKILL)
    eventually(lambda: image.asked() or beta.status("vm")["leases"][0]["state"] != "held")
    assert beta.gets("vm", wait=WRONG_RELEASE_SHOWS)


def test_unless_it_is_known_to_be_local(cluster, image):  # noqa: F811
    cluster.format()
    alpha, beta = [join(cluster, name, settings=f'image_names."{image.path}" = "local"')
                   for name in ["alpha", "beta"]]
    holder = alpha.hold("vm")
    with open(image.path, "r+b") as unrelated:
        unrelated.write(b"x")
    holder.kill()
    os.kill(holder.command, signal.SIGKILL)
    assert beta.gets("vm", wait=PATIENCE) and not image.written()
