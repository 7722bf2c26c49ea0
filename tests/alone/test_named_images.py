"""A lease that names its image waits for every write to that image, and for nothing else.

Each test runs on a loop device, and on a volume of the device mapper if the kernel has that.
"""

import os
import resource
import signal
import stat
import subprocess
import sys

import pytest
from libvirtd_files import Libvirtd, disk, lease, named
from sanlock_driver import Guest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, Host, eventually, running
from test_escapes import needs_cgroups, scope  # noqa: F401
from test_late_writes import WRITERS, image, turn  # noqa: F401
from test_left_mounts import Volume
from test_libvirt_library import library, library_path  # noqa: F401
from test_page_cache import Lun
from test_strangers import AS_A_STRANGER, HALF_CLOSE, kill, stranger
from test_users import needs_root

# flake8: noqa: F811

pytestmark = [needs_root, needs_cgroups]

only_volumes = pytest.mark.parametrize("kind", ["volume"], indirect=True)
each_writer = pytest.mark.parametrize("writer", WRITERS)
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up; exec "$@"', "-"]


def dmsetup(*words):
    return subprocess.run(["dmsetup", "--noudevsync", *words], capture_output=True, text=True)


@pytest.fixture(params=["loop", "volume"])
def kind(request):
    if request.param == "volume" and dmsetup("targets").returncode != 0:
        pytest.skip("needs the device mapper")
    return request.param


class Named:
    """Two hosts, and an image that is a device, or a volume on it."""

    def __init__(self, cluster, kind, device):
        self.path, self._volume = device, None
        if kind == "volume":
            self._volume = cluster.folder.name
            sectors = subprocess.check_output(["blockdev", "--getsz", device], text=True).strip()
            made = dmsetup("create", self._volume, "--uuid", "LVM-" + self._volume, "--table",
                           f"0 {sectors} linear {device} 0")
            assert made.returncode == 0, made.stderr
            self.path = "/dev/" + dmsetup("info", "-Co", "blkdevname", "--noheadings",
                                          self._volume).stdout.strip()
        self.settings = (f'image_names = {{"{device}" = "lun"}}\n'
                         f'image_disks = {{"{self.path}" = [0]}}')
        (cluster.folder / "tenure.toml").write_text(self.settings)
        cluster.format()
        self.alpha, self.beta = Host(cluster, "alpha"), Host(cluster, "beta")
        for host in self.alpha, self.beta:
            host.start_daemon("--config", cluster.folder / "tenure.toml", under=OWN_NETWORK)
        for host in self.alpha, self.beta:
            eventually(lambda: host.event("voting"))

    def run(self, *command):
        """The command must print its process ID."""
        run = self.alpha.start_tenure("run", "--image", self.path, "--", *command)
        run.command = self.alpha.cluster.adopt(run.stdout.readline() or run.stderr.read())
        return run

    def hold(self):
        return self.alpha.hold("--image", self.path)

    def moves(self, wait=PATIENCE, lease=None):
        """With image disks, the taker's own release could wait for a stalled device."""
        done = self.beta.tenure("run", lease or f"--image={self.path}", "--image-disk", "none",
                                "--wait", str(wait), "--", "true")
        assert done.returncode in (0, 75), done.stderr
        return done.returncode == 0

    def assert_held_until_written(self, image):
        assert not self.moves(WRONG_RELEASE_SHOWS) and not image.written()
        image.resume()
        assert self.moves() and image.written()

    def start_guest(self, library_path):
        libvirtd = self.libvirtd = Libvirtd(self.alpha, library_path)
        libvirtd.configure_tenure(self.settings)
        (libvirtd.root / "sys").symlink_to("/sys")
        return libvirtd.start("vm", disk(self.path, "<driver type='raw' cache='none'/>"),
                              lease("vm"))

    def remove(self):
        if self._volume:
            dmsetup("remove", "--deferred", self._volume)


@pytest.fixture
def stalled(cluster, kind, image):
    """The image is the one that takes no write."""
    pair = Named(cluster, kind, image.path)
    yield pair
    image.resume()
    pair.remove()


@pytest.fixture
def luns(cluster, turn):
    luns = [Lun(cluster, name) for name in ("own", "other")]
    yield [lun.paths[0] for lun in luns]
    for lun in luns:
        lun.close()


@pytest.fixture
def healthy(cluster, kind, luns):
    pair = Named(cluster, kind, luns[0])
    yield pair
    pair.remove()


@pytest.fixture
def kept_open(cluster, kind, stalled):
    """Its last close would write its cache back. A volume's reader would keep its lease for good,
    so an idle map stands in for that."""
    if kind == "loop":
        with open(stalled.path, "rb"):
            yield stalled
        return
    name = f"{cluster.folder.name}-idle"
    assert dmsetup("create", name, "--table", f"0 8 linear {stalled.path} 0").returncode == 0
    yield stalled
    dmsetup("remove", "--deferred", name)


@each_writer
@pytest.mark.parametrize("ending", ["kill", "kill and reload", "success"])
def test_it_waits_for_the_holders_write(request, stalled, image, writer, ending):
    if writer == "cache":
        request.getfixturevalue("kept_open")
    run = stalled.run(*WRITERS[writer], stalled.path)
    run.stdin.close() if ending == "success" else kill(run)
    eventually(lambda: not running(run.command))
    if ending == "kill and reload":
        assert stalled.alpha.tenure("restart").returncode == 0
    stalled.assert_held_until_written(image)


def test_a_programs_release_waits_for_its_dirty_page(kept_open, image, python):
    program = python(kept_open.alpha, """
        with client.acquire(image=sys.argv[1]), open(sys.argv[1], "r+b") as file:
            file.write(b"x")
            print()
        """, kept_open.path)
    assert program.stdout.readline()
    kept_open.assert_held_until_written(image)


def test_so_does_a_guests_end(kept_open, image, library_path):
    qemu = kept_open.start_guest(library_path)
    with open(kept_open.path, "r+b") as file:
        file.write(b"x")
    qemu.process.kill()
    assert not kept_open.moves(WRONG_RELEASE_SHOWS, "guests/vm")
    kept_open.assert_held_until_written(image)


def test_a_guest_that_gains_a_file_with_no_identity_waits_for_everything(
        cluster, healthy, image, library, library_path, monkeypatch):
    """Only its <lease> guards that file. The stalled device stands in for the file's server."""
    overlay = cluster.folder / "fuse/overlay"
    healthy.settings = healthy.settings.replace("= [0]}", f'= [0], "{overlay}" = [0]}}')
    qemu = healthy.start_guest(library_path)
    healthy.libvirtd.mount(overlay.parent, "fuse", "no-identity")
    monkeypatch.setenv("TENURE_LIBVIRT_ROOT", str(healthy.libvirtd.root))
    Guest(library, healthy.alpha.socket, qemu.process, []).attach(named(overlay))
    with open(image.path, "r+b") as file:
        file.write(b"x")
    qemu.process.kill()
    assert not healthy.beta.gets("guests/vm", WRONG_RELEASE_SHOWS) and not image.written()
    image.resume()
    assert healthy.beta.gets("guests/vm", PATIENCE)


def test_it_waits_for_a_write_through_a_device_on_top(kept_open, image):
    top = subprocess.check_output(["losetup", "--find", "--show", kept_open.path], text=True).strip()
    with open(top, "rb"):
        subprocess.run(["losetup", "--detach", top], check=True)
        try:
            kill(kept_open.run(*WRITERS["cache"], top))
            kept_open.assert_held_until_written(image)
        finally:
            image.resume()


@only_volumes
@each_writer
def test_it_waits_for_a_write_that_goes_round_the_volume(stalled, image, writer):
    kill(stalled.run(*WRITERS[writer], image.path))
    stalled.assert_held_until_written(image)


@pytest.mark.parametrize("mounted", ["before", "during"])
def test_a_mount_of_the_image_keeps_it_until_its_last_user_ends(cluster, healthy, mounted):
    volume = Volume(cluster.folder, healthy.path)
    try:
        holder = healthy.hold() if mounted == "during" else None
        subprocess.run(volume.mount, shell=True, check=True)
        if not holder:
            refused = healthy.alpha.tenure("run", "--image", healthy.path, "--", "true")
            assert refused.returncode == 2 and "has it mounted" in refused.stderr
        with open(volume.folder / "file", "w"):
            volume.unmount("--lazy")
            kill(holder or healthy.hold())
            assert not healthy.moves(WRONG_RELEASE_SHOWS)
        assert healthy.moves()
    finally:
        volume.unmount()


@pytest.mark.parametrize("ending", ["kill", "success"])
def test_so_does_a_loop_mount_of_a_node_that_the_daemon_cannot_see(cluster, healthy, ending):
    """As a container's is."""
    volume, node = Volume(cluster.folder, healthy.path), cluster.folder / "node"
    os.mknod(node, stat.S_IFBLK | 0o600, os.stat(healthy.path).st_rdev)
    try:
        mount = f"mount -o loop {node} {volume.folder}"
        holder = healthy.run("sh", "-ec", f"{mount}; echo $$; exec cat")
        holder.stdin.close() if ending == "success" else kill(holder)
        assert not healthy.moves(WRONG_RELEASE_SHOWS)
    finally:
        volume.unmount()
    assert healthy.moves()


@pytest.mark.parametrize("holder", ["killed", "killed after a reload", "guest"])
def test_another_devices_stall_does_not_hold_it_up(healthy, image, library_path, holder):
    ended = healthy.start_guest(library_path) if holder == "guest" else healthy.hold()
    if holder == "killed after a reload":
        assert healthy.alpha.tenure("restart").returncode == 0
    with open(image.path, "r+b") as file:
        file.write(b"x")
    ended.process.kill() if holder == "guest" else kill(ended)
    assert healthy.moves() and healthy.moves(lease="guests/vm") and not image.written()


@only_volumes
def test_nor_does_another_processes_closed_ring(cluster, healthy, image):
    holder = healthy.hold()
    other = cluster.start(*WRITERS["io_uring"], image.path, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE)
    assert other.stdout.readline()
    other.kill()
    kill(holder)
    assert healthy.moves() and not image.written()


@pytest.mark.parametrize("ending", ["kill", "success"])
@pytest.mark.parametrize("mounter", ["holder", "another, lazily unmounted"])
def test_nor_does_another_devices_mount(cluster, healthy, luns, mounter, ending):
    volume = Volume(cluster.folder, luns[1])
    try:
        own = volume.mount if mounter == "holder" else "true"
        holder = healthy.run("sh", "-ec", f"{own}; echo $$; exec cat")
        if mounter != "holder":
            subprocess.run(volume.mount, shell=True, check=True)
        with open(volume.folder / "file", "w"):
            if mounter != "holder":
                volume.unmount("--lazy")
            holder.stdin.close() if ending == "success" else kill(holder)
            assert healthy.moves()
    finally:
        volume.unmount()


def test_nor_does_a_strangers_closed_socket(cluster, healthy):
    """On older kernels every closed socket passes for root's, so this one is to NFS's port."""
    close = HALF_CLOSE.replace("shutdown(socket.SHUT_WR)", "close()").replace("7000", "2049")
    stranger(cluster, close, under=["nsenter", "--target", healthy.alpha.daemon.pid, "--net"])
    kill(healthy.hold())
    assert healthy.moves()


def test_nor_does_roots_if_it_was_closed_before_the_grant(cluster, healthy):
    close = HALF_CLOSE.replace("shutdown(socket.SHUT_WR)", "close()")
    root = cluster.start("nsenter", "--target", healthy.alpha.daemon.pid, "--net", sys.executable,
                         "-uc", close, stdout=subprocess.PIPE)
    assert root.stdout.readline()
    kill(healthy.hold())
    assert healthy.moves()


@only_volumes
def test_nor_does_a_stranger_that_copies_its_mark(cluster, healthy):
    holder = healthy.hold()
    mark = resource.prlimit(holder.pid, 10)
    stranger(cluster, f"import resource, signal; resource.setrlimit(10, {mark})\n"
                      "print(); signal.pause()")
    kill(holder)
    assert healthy.moves()


@pytest.mark.parametrize("access", ["root", "mode", "descriptor"])
def test_an_escaped_descendant_that_can_write_keeps_it(cluster, healthy, python, scope, access):
    login = ["sh", "-c", f'echo $$ >{scope}/cgroup.procs && exec "$@"'
             + f" 3<>{healthy.path}" * (access == "descriptor"), "-", "setsid",
             *AS_A_STRANGER * (access != "root"), "sh", "-c", "echo $$; exec sleep 600"]
    mode = stat.S_IMODE(os.stat(healthy.path).st_mode)
    try:
        os.chmod(healthy.path, 0o666 if access == "mode" else mode)
        holder = python(healthy.alpha, """
            import subprocess
            lease = client.acquire(image=sys.argv[1])
            subprocess.run(sys.argv[2:])
            """, healthy.path, *login)
        descendant = cluster.adopt(holder.stdout.readline())
        holder.kill()
        assert not healthy.moves(WRONG_RELEASE_SHOWS + 2)
    finally:
        os.chmod(healthy.path, mode)
    os.kill(descendant, signal.SIGKILL)
    assert healthy.moves()
