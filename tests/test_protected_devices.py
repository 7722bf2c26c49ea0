"""V86. A device that protected_devices lists is read-only while its host lacks its lease."""

import contextlib
import fcntl
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from loop_devices import loop_device
from small_cluster import PATIENCE, Host, eventually
from test_images import BUSY
from test_lvm_labels import PLAIN, write_label
from test_users import needs_root

pytestmark = needs_root

DD = ["dd", "if=/dev/zero", "count=1", "oflag=direct", "conv=notrunc", "status=none"]
WAIT = ["--wait", "60"]


def is_flagged(device):
    return Path("/sys/class/block", Path(device).name, "ro").read_text() == "1\n"


def can_write(device):
    return subprocess.run([*DD, f"of={device}"], capture_output=True).returncode == 0


def await_helpers(folder):
    """One that outlived its loop device could flag the next of that name."""
    def is_helper(process):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_bytes()
            return b"tenure-protect" in words and bytes(folder) in words

    eventually(lambda: not any(map(is_helper, Path("/proc").glob("[0-9]*"))))


class LunHost(Host):
    """It has a loop device of its own for the LUN that all hosts share."""

    def __init__(self, cluster, name, lun):
        super().__init__(cluster, name)
        self.lun = lun
        self.settings = self.folder / "tenure.toml"
        self.notes = self.folder / "clients.protected"
        self.configure(lun)

    def configure(self, *devices, disks=None):
        self.settings.write_text(
            f"protected_devices = {json.dumps(devices)}\n"
            f"disks = {json.dumps(disks or self.cluster.disks)}\n"
            f'socket = "{self.socket}"\nimage_names."{self.lun}" = "lun"\n')

    def join(self):
        self.start_daemon("--config", self.settings)
        self.await_event()

    def reload(self):
        def has_reloaded():
            done = self.tenure("restart")
            print(done.stderr, end="")  # pytest shows it if the test fails.
            return done.returncode == 0

        eventually(has_reloaded)

    def crash(self):
        self.daemon.kill()
        self.daemon.wait()

    def resume(self):
        self.start_daemon("--config", self.settings)
        eventually(lambda: self.tenure("status").returncode == 0)

    def protect(self, *words):
        """As udev or an operator would run it. Returns its status."""
        return subprocess.run([self.cluster.bin_dir / "tenure-protect", "--config", self.settings,
                               *words], timeout=2 * PATIENCE).returncode

    def writes(self, device=None):
        device = device or self.lun
        done = self.tenure("run", "--image", device, *WAIT, "--", *DD, f"of={device}")
        print(done.stderr, end="")
        return done.returncode == 0

    def findings(self):
        done = self.tenure("doctor", "--json", "--config", self.settings)
        return "\n".join(f"{each['level']}: {each['summary']}"
                         for each in json.loads(done.stdout)["findings"]
                         if each["check"] == "protected-devices")


@pytest.fixture
def backing(cluster):
    (file := cluster.folder / "lun").write_bytes(bytes(4 << 20))
    return file


@pytest.fixture
def add_host(cluster, backing):
    cluster.format()
    with contextlib.ExitStack() as devices:
        yield lambda name: LunHost(cluster, name,
                                   devices.enter_context(loop_device(backing, "--partscan")))
        for process in cluster.processes:
            if "nbdkit" not in process.args[0]:
                process.kill()
        await_helpers(cluster.folder)


@pytest.fixture
def alpha(add_host):
    return add_host("alpha")


def join_protected(*hosts):
    for host in hosts:
        host.join()
        eventually(lambda: is_flagged(host.lun))


def test_only_the_holder_of_the_lease_can_write(alpha, add_host):
    join_protected(alpha, beta := add_host("beta"))
    assert not can_write(alpha.lun)
    holder = alpha.hold("--image", alpha.lun, *WAIT)
    assert can_write(alpha.lun) and not can_write(beta.lun)
    holder.communicate(timeout=PATIENCE)
    assert beta.writes()
    # R100: a service that opens it after the holder's end.
    assert not can_write(alpha.lun) and not can_write(beta.lun)


def test_its_flag_does_not_wait_for_another_loop_device_of_its_holders(alpha, cluster, python):
    """S603."""
    (file := cluster.folder / "other").write_bytes(bytes(1 << 20))
    with loop_device(file) as other:
        alpha.settings.write_text(alpha.settings.read_text() + f'image_names."{other}" = "other"')
        join_protected(alpha)
        holder = python(alpha, """
            leases = [client.acquire(image=path, wait=60) for path in sys.argv[1:]]
            for path in sys.argv[1:]:
                open(path, "r+b").close()
            print(); input()
            leases[0].release()
            print(); input()
            """, alpha.lun, other)
        assert holder.stdout.readline()
        print(file=holder.stdin, flush=True)
        assert holder.stdout.readline()
        assert is_flagged(alpha.lun) and can_write(other)
        holder.kill()
        eventually(lambda: "free" in alpha.tenure("who", "--image", other).stdout)


def test_it_is_read_only_before_any_daemon_runs(alpha, add_host):
    unlisted = add_host("beta").lun
    assert alpha.protect("--udev", alpha.lun) == 0 and alpha.protect("--udev", unlisted) == 1
    assert not can_write(alpha.lun) and can_write(unlisted)
    alpha.join()
    assert alpha.writes() and not can_write(alpha.lun)


def test_udev_goes_by_links_that_it_has_yet_to_make(alpha, monkeypatch):
    alpha.configure(f"/dev/disk/by-id/{alpha.folder.name}-*")
    assert alpha.protect("--udev", alpha.lun) == 1 and not is_flagged(alpha.lun)
    monkeypatch.setenv("DEVLINKS", f"/dev/disk/by-path/x /dev/disk/by-id/{alpha.folder.name}-1")
    assert alpha.protect("--udev", alpha.lun) == 0 and is_flagged(alpha.lun)


@pytest.mark.parametrize("way", ["--image", "--shared-image"])
def test_a_reload_adds_and_removes_devices_but_spares_a_holders(alpha, way):
    alpha.configure()
    alpha.join()
    holder = alpha.hold(way, alpha.lun, *WAIT)
    alpha.configure(alpha.lun)
    assert alpha.protect("--udev", alpha.lun) == 1, "an edit counts only from the reload"
    alpha.reload()
    assert alpha.protect() == 0 and can_write(alpha.lun)
    holder.communicate(timeout=PATIENCE)
    eventually(lambda: is_flagged(alpha.lun))
    alpha.configure()
    alpha.reload()
    eventually(lambda: can_write(alpha.lun))


def test_an_operators_own_flag_stays(alpha):
    subprocess.run(["blockdev", "--setro", alpha.lun], check=True)
    alpha.configure(f"/dev/{alpha.folder.name}/*")
    alpha.join()
    assert alpha.protect() == 0 and not alpha.writes() and is_flagged(alpha.lun)


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_RDONLY | os.O_EXCL], ids=["open", "claimed"])
def test_a_device_gets_the_flag_only_once_its_writer_has_gone(alpha, flags):
    """A mount claims its device in that way."""
    with open(os.open(alpha.lun, flags), "rb"):
        alpha.join()
        assert alpha.protect() == 0 and not is_flagged(alpha.lun)
        assert f"problem: {alpha.lun} is writable, though" in alpha.findings()
    eventually(lambda: is_flagged(alpha.lun))
    assert "ok: only a lease can make 1 device writable" in alpha.findings()


@pytest.mark.parametrize("kind", ["physical volume", "lock disk", "lock disk to be"])
def test_some_devices_never_get_it(alpha, cluster, backing, kind):
    if kind == "physical volume":
        write_label(backing, PLAIN)
    elif kind == "lock disk":
        backing.write_bytes(cluster.start_of("disk0")[:4 << 20])
    else:
        alpha.configure(alpha.lun, disks=[alpha.lun])
    assert alpha.protect() == 0 and alpha.protect("--udev", alpha.lun) == 1
    assert not is_flagged(alpha.lun)


def test_a_partitions_lease_opens_no_other_partition(alpha):
    for number in 1, 2:
        subprocess.run(["addpart", alpha.lun, str(number), str(2048 * number), "2048"], check=True)
    first, second = alpha.lun + "p1", alpha.lun + "p2"
    join_protected(alpha)
    assert not can_write(first)
    holder = alpha.hold("--image", first, *WAIT)
    assert can_write(first) and not can_write(second)
    assert alpha.writes(second) and can_write(first)
    holder.communicate(timeout=PATIENCE)
    eventually(lambda: is_flagged(alpha.lun))
    assert alpha.writes() and not can_write(second)


def test_a_crash_of_the_daemon_changes_no_flag(alpha):
    join_protected(alpha)
    holder = alpha.hold("--image", alpha.lun, *WAIT)
    alpha.crash()
    assert alpha.protect("--udev", alpha.lun) == 0 and can_write(alpha.lun)
    alpha.resume()
    assert alpha.protect() == 0 and can_write(alpha.lun)
    alpha.crash()
    os.kill(holder.command, signal.SIGKILL)
    holder.kill()
    alpha.resume()
    eventually(lambda: is_flagged(alpha.lun))
    assert alpha.writes()


@contextlib.contextmanager
def helpers_stalled(host):
    with open(host.notes / "locks" / str(os.stat(host.lun).st_rdev)) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def test_nor_does_one_between_a_permit_and_its_flag(alpha):
    join_protected(alpha)
    with helpers_stalled(alpha):
        writer = alpha.start_tenure("run", "--image", alpha.lun, *WAIT, "--", *DD,
                                    f"of={alpha.lun}")
        eventually(lambda: list((alpha.notes / "permits").iterdir()))
        alpha.crash()
        alpha.resume()
        assert writer.poll() is None
    assert writer.wait(3 * PATIENCE) == 0, writer.stderr.read()
    eventually(lambda: is_flagged(alpha.lun))


def test_nor_does_a_dead_daemons_late_helper(alpha):
    join_protected(alpha)
    holder = alpha.hold("--image", alpha.lun, *WAIT)
    with helpers_stalled(alpha):
        holder.stdin.close()
        eventually(lambda: not list((alpha.notes / "permits").iterdir()))
        alpha.crash()
        alpha.resume()
        writer = alpha.start_tenure("run", "--image", alpha.lun, *WAIT, "--", "sh", "-c",
                                    "echo; exec cat")
        eventually(lambda: list((alpha.notes / "permits").iterdir()))
    assert writer.stdout.readline() and alpha.protect() == 0 and can_write(alpha.lun)


def expect_kept_for(stray, beta):
    assert beta.tenure("run", "--image", beta.lun, "--wait", "8", "--", "true").returncode == BUSY
    stray.close()
    assert beta.writes()


def test_a_crash_as_the_flag_goes_frees_no_lease_under_a_stray(alpha, add_host, cluster):
    """S600. The daemon finds its helper beside its own path, and that one kills it."""
    (programs := alpha.folder / "bin").mkdir()
    (programs / "tenured").symlink_to(cluster.bin_dir / "tenured")
    (helper := programs / "tenure-protect").write_text(
        '#!/bin/sh\n[ "$5" != --open ] || kill -KILL $PPID\n'
        f'exec {cluster.bin_dir}/tenure-protect "$@"\n')
    helper.chmod(0o755)
    alpha.start_daemon("--config", alpha.settings,
                       under=["sh", "-c", 'shift; exec "$0" "$@"', programs / "tenured"])
    alpha.await_event()
    eventually(lambda: is_flagged(alpha.lun))
    join_protected(beta := add_host("beta"))
    with open(alpha.lun, "wb", 0) as stray:
        run = alpha.start_tenure("run", "--image", alpha.lun, *WAIT, "--", "true")
        alpha.daemon.wait(3 * PATIENCE)
        run.kill()
        alpha.resume()
        expect_kept_for(stray, beta)


def test_nor_does_a_grant_that_its_caller_has_given_up_on(alpha, add_host, python):
    join_protected(alpha, beta := add_host("beta"))
    with open(alpha.lun, "wb", 0) as stray:
        with helpers_stalled(alpha):
            caller = python(alpha, """
                signal.signal(signal.SIGTERM, signal.default_int_handler)
                try:
                    client.acquire(image=sys.argv[1], wait=60)
                except KeyboardInterrupt:
                    client.who_holds(["vm"]); print(); input()
                """, alpha.lun)
            eventually(lambda: list((alpha.notes / "permits").iterdir()))
            caller.terminate()
            assert caller.stdout.readline()
        expect_kept_for(stray, beta)


def test_no_grant_waits_for_a_write_back_process_that_was_stopped(alpha):
    join_protected(alpha)
    assert alpha.writes()
    stopped = 0
    for thread in Path(f"/proc/{alpha.daemon.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text() == "write-back\n":
                for child in (thread / "children").read_text().split():
                    os.kill(int(child), signal.SIGSTOP)
                    stopped += 1
    assert stopped and alpha.writes()


def test_no_grant_meets_a_flag_however_udev_and_reloads_fall(alpha, cluster):
    join_protected(alpha)
    stop = alpha.folder / "stop"
    udev = cluster.start("sh", "-c", 'until [ -e "$0" ]; do "$@"; done', stop,
                         cluster.bin_dir / "tenure-protect", "--config", alpha.settings, "--udev",
                         alpha.lun)
    for turn in range(12):
        writer = alpha.start_tenure("run", "--image", alpha.lun, *WAIT, "--", *DD,
                                    f"of={alpha.lun}")
        if turn % 4 == 1:
            alpha.reload()
        assert writer.wait(3 * PATIENCE) == 0, writer.stderr.read()
    stop.touch()
    udev.wait(PATIENCE)


def test_a_reload_spares_a_holder_whose_name_is_a_link_outside_dev(alpha):
    """S305."""
    join_protected(alpha)
    (link := alpha.folder / "vm-1").symlink_to(alpha.lun)
    alpha.hold(link, *WAIT)
    alpha.reload()
    assert alpha.protect() == 0 and can_write(alpha.lun)
