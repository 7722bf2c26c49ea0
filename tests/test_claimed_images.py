"""The daemon takes nothing about an image on a client's word."""

import itertools
import os
import random
import subprocess

import pytest
from shared_luns import ARRAY, join_lun_hosts
from small_cluster import PATIENCE, eventually
from test_differing_names import POOL, join
from test_image_paths import pool
from test_images import BUSY, REFUSED
from test_libvirt_library import library_path
from test_protected_devices import (WAIT, add_host, alpha, backing, can_write, expect_kept_for,
                                    is_flagged, join_protected)
from test_users import ALICE, GROUP, User, needs_root

# flake8: noqa: F401, F811

pytestmark = needs_root

OTHER, DEVICE, FILE = 0, 1, 2


def apart(host, set_up, *words):
    """Starts `tenure` in a mount namespace of its own."""
    return host.cluster.start(
        "unshare", "--mount", "sh", "-ec", set_up + '; exec "$@"', "sh",
        host.cluster.bin_dir / "tenure", *words, env=host.environment, stdin=subprocess.PIPE,
        stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def test_the_device_of_a_client_that_sees_no_sysfs_is_opened_and_awaited(alpha, add_host):
    """K723."""
    join_protected(alpha, beta := add_host("beta"))
    holder = apart(alpha, "mount -t tmpfs none /sys", "run", "--image", alpha.lun, *WAIT, "--",
                   "sh", "-c", "echo; exec cat")
    assert holder.stdout.readline() and can_write(alpha.lun)
    with open(alpha.lun, "wb", 0) as stray:
        holder.stdin.close()
        expect_kept_for(stray, beta)


@pytest.mark.parametrize("hidden", ["true", "mount -t tmpfs none /proc"], ids=["proc", "no proc"])
def test_a_file_has_its_identity_through_a_bind_mount(cluster, pool, hidden):
    """K724."""
    alpha, beta = join(cluster, pool, alpha=POOL, beta=POOL)
    (data := cluster.folder / "data").mkdir()

    def attempts(file):
        ways = ["elect", "job", "--image"], ["run"], ["run", "--image"]
        return [apart(beta, f"mount --bind {pool} {data}; {hidden}", *way, data / file, "--wait",
                      "20" if file == "new" else "0", "--", "true").wait(PATIENCE) for way in ways]

    alpha.hold("--image", pool / "old", *WAIT)
    assert attempts("new") == [0] * 3 and attempts("old") == [BUSY] * 3


def test_also_if_that_is_at_the_hosts_own_path_and_the_file_was_renamed(cluster, pool):
    """A105."""
    alpha, beta = join(cluster, pool, alpha=POOL, beta=POOL)
    (folder := pool / "vms").mkdir()
    (folder / "new").touch()
    alpha.hold("--image", folder / "new", *WAIT)
    image = (folder / "new").rename(folder / "vm")
    for bound in folder, image:
        asker = apart(beta, f"mount --bind {bound} {bound}", "run", "--image", image, "--wait", "3",
                      "--", "true")
        assert asker.wait(PATIENCE) == BUSY


def held_file_outside(cluster, pool, put_there):
    alpha, beta = join(cluster, pool, alpha=POOL, beta=POOL)
    alpha.hold("--image", pool / "old", *WAIT)
    put_there(pool / "old", cluster.folder / "vm")
    return beta.tenure("elect", "job", "--image", cluster.folder / "vm", "--wait", "3", "--", "true")


def test_a_hard_link_outside_a_named_folder_is_refused(cluster, pool):
    """A105."""
    done = held_file_outside(cluster, pool, os.link)
    assert done.returncode == REFUSED and "2 hard links" in done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A107: it passes for a local file")
def test_so_is_a_held_file_that_was_moved_out(cluster, pool):
    assert held_file_outside(cluster, pool, os.rename).returncode in (BUSY, REFUSED)


def test_a_host_that_lacks_a_folders_line_is_refused_its_files(cluster, pool):
    """K724. The image's own folder has no name yet."""
    alpha, beta = join(cluster, pool, alpha=POOL, beta="")
    alpha.hold("--image", pool / "old", *WAIT)
    (pool / "vms").mkdir()
    (pool / "vms/vm").touch()
    for way, file in itertools.product((["elect", "job", "--image"], ["run"]), ("old", "vms/vm")):
        done = beta.tenure(*way, pool / file, "--", "true")
        assert done.returncode == REFUSED and f"{pool}/.tenure-name" in done.stderr


def hosts_with_one_line(cluster, join_lun_hosts):
    """Both have mounted the pool by FUSE, and only alpha names it."""
    (folder := cluster.folder / "pool").mkdir()
    (folder / "vm").touch()
    alpha, beta = hosts = join_lun_hosts(f'image_disks."{folder}" = [{ARRAY}]')
    for host in hosts:
        host.libvirtd.mount(folder, "fuse", "nbdfuse")
    alpha.configure(f'image_disks."{folder}" = [{ARRAY}]\nimage_names."{folder}" = "pool"')
    eventually(lambda: alpha.tenure("restart").returncode == 0)
    (folder / ".tenure-name").unlink(missing_ok=True)  # As if alpha had joined so.
    return alpha, beta, folder / "vm"


def test_so_is_a_name_with_a_shared_file_that_no_host_has_used(cluster, join_lun_hosts):
    _, beta, file = hosts_with_one_line(cluster, join_lun_hosts)
    done = beta.tenure("elect", "job", "--image", file, "--", "true")
    assert done.returncode == REFUSED and "image_names" in done.stderr


def test_and_a_name_that_is_its_path(cluster, join_lun_hosts):
    _, beta, file = hosts_with_one_line(cluster, join_lun_hosts)
    done = beta.tenure("run", file, "--", "true")
    assert done.returncode == REFUSED and "image_names" in done.stderr


def test_a_users_own_name_file_refuses_nobody(cluster, pool):
    [alpha] = join(cluster, pool, alpha="")
    (pool / ".tenure-name").write_text("pool-1\n")
    os.chown(pool / ".tenure-name", ALICE, GROUP)
    assert alpha.gets(pool / "old", wait=PATIENCE)


def join_open_to_users(host):
    host.start_daemon("--config", host.folder / "tenure.toml", "--socket-group", "users")
    host.await_event()
    for folder in host.cluster.folder, host.folder:
        folder.chmod(0o755)


def as_alice(host, *words):
    if not (program := host.folder / "tenure").exists():
        program.write_bytes((host.cluster.bin_dir / "tenure").read_bytes())
        program.chmod(0o755)
    return host.cluster.start(program, *words, env=host.environment, user=ALICE, group=GROUP,
                              extra_groups=[14000], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              stderr=subprocess.PIPE)


def own_node(host, mode, group=0, acl=()):
    """Of the host's LUN, as a container has one. `acl` has tags, rights and IDs."""
    os.mknod(node := host.folder / "node", 0o60000, os.stat(host.lun).st_rdev)
    os.chown(node, 0, group)
    node.chmod(mode)
    if acl:
        os.setxattr(node, "system.posix_acl_access", (2).to_bytes(4, "little") + b"".join(
            (tag | rights << 16 | who << 32).to_bytes(8, "little") for tag, rights, who in acl))
    return node


@pytest.mark.parametrize("rights, is_opened", [
    ({"mode": 0o660, "group": 14000}, True),
    ({"mode": 0o600, "acl": [(1, 6, 0), (2, 6, ALICE), (4, 0, 0), (16, 6, 0), (32, 0, 0)]}, True),
    ({"mode": 0o646, "group": GROUP}, False),
    ({"mode": 0o664}, False)], ids=["group", "list", "reading group", "reader"])
def test_a_flag_goes_only_for_a_user_that_may_write_the_device(alpha, rights, is_opened):
    """K730."""
    join_open_to_users(alpha)
    eventually(lambda: is_flagged(alpha.lun))
    holder = as_alice(alpha, "run", "--image", own_node(alpha, **rights), *WAIT, "--", "sh", "-c",
                      "echo; exec cat")
    assert holder.stdout.readline(), holder.stderr.read()
    assert can_write(alpha.lun) == is_opened
    alpha.reload()
    assert alpha.protect() == 0 and can_write(alpha.lun) == is_opened


def test_a_user_with_no_right_to_a_device_is_refused_its_lease(alpha):
    """K730."""
    join_open_to_users(alpha)
    asker = as_alice(alpha, "run", "--image", own_node(alpha, 0o660), *WAIT, "--", "true")
    assert asker.wait(3 * PATIENCE) == REFUSED and "neither read nor write" in asker.stderr.read()
    assert alpha.writes()


@pytest.mark.parametrize("way", ["capability", "descriptor", "own root"])
def test_but_not_one_that_has_it_in_another_way(alpha, way):
    """A106."""
    join_open_to_users(alpha)
    as_alice(alpha, "--version").wait(PATIENCE)
    node = own_node(alpha, 0o666 if way == "own root" else 0o600)
    image = {"capability": node, "descriptor": "/dev/stdin", "own root": f"/proc/self/root{node}"}
    capable = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    with open(node if way == "descriptor" else os.devnull) as given:
        subprocess.run(["setpriv", f"--reuid={ALICE}", f"--regid={GROUP}", "--clear-groups",
                        *capable * (way == "capability"), alpha.folder / "tenure", "run",
                        "--shared-image", image[way], *WAIT, "--", "true"],
                       env=alpha.environment, stdin=given, check=True, timeout=3 * PATIENCE)


def test_nor_one_whose_first_thread_has_ended(alpha, pool, python):
    """A106."""
    join_open_to_users(alpha)
    program = python(alpha, f"""
        import ctypes
        def work():
            while os.listdir("/proc/self/fd"):
                time.sleep(0.01)
            os.setgid({GROUP}); os.setuid({ALICE})
            try:
                print(len([client.acquire(path, wait=60) for path in sys.argv[1:]]))
            finally:
                os._exit(0)
        threading.Thread(target=work).start()
        ctypes.CDLL(None).pthread_exit(None)
        """, own_node(alpha, 0o666), pool / "old")
    assert program.stdout.readline() == "2\n"


def test_nor_does_its_name_open_a_device_that_has_no_identity(alpha):
    """K730."""
    alpha.settings.write_text(alpha.settings.read_text().replace("image_names", "#"))
    join_open_to_users(alpha)
    eventually(lambda: is_flagged(alpha.lun))
    holder = as_alice(alpha, "elect", "mine", "--image", own_node(alpha, 0o660), "--", "sh", "-c",
                      "echo; exec cat")
    assert holder.stdout.readline() and not can_write(alpha.lun)


def test_no_location_of_a_users_crashes_the_daemon_or_has_it_write_elsewhere(cluster, pool, alpha):
    """K729. Each location mixes real paths and devices with false words."""
    alpha.settings.write_text(alpha.settings.read_text() + f'image_names."{pool}" = "pool-1"\n')
    join_open_to_users(alpha)
    eventually(lambda: is_flagged(alpha.lun))
    (outside := cluster.folder / "outside").mkdir()
    (outside / "vm").touch()
    (pool / "way out").symlink_to(outside)
    (pool / "a").mkdir()
    before = set(cluster.folder.rglob("*"))
    files = [f"{pool}/{rest}" for rest in (
        "a/../../outside/vm", "way out/vm", "made\0/vm", "old", "a/", "a/.", "..", "", "/old",
        "a/" * 3000 + "vm", "missing/vm")] + [str(pool), "/", "", "pool/old", alpha.lun]
    folders = ["", "/", str(pool), str(pool / "a"), str(pool / "old"), "..", str(outside)]
    kinds = ["ext4", "fuse", "nfs", "ceph", "gfs2", "cifs", ""]
    draw = random.Random(729)

    def location(file, kind=FILE, mount=("", "/", "ext4")):
        return [0, kind, draw.choice(files), draw.choice([0, os.stat(alpha.lun).st_rdev]),
                draw.choice([0, 1]), file, draw.choice([0, 7]), *mount, "", draw.choice(["", "h"]),
                draw.choice([0, 5]), draw.choice([0, os.stat(pool).st_dev]), 0, draw.random() < 0.5,
                draw.choice(["", "x", "x" * 40])]

    def drawn():
        mount = (draw.choice(["", "filer:/", "//filer", alpha.lun]), draw.choice(folders),
                 draw.choice(kinds))
        return location(draw.choice(files), draw.choice([OTHER, DEVICE, FILE, FILE]), mount)

    user = User(alpha, ALICE)
    granted = 0
    for turn, claim in enumerate([*map(location, files), *(drawn() for _ in range(100))]):
        lease = [draw.choice([f"lease-{turn}", ""]), None, 0, False, "", f"/image-{turn}"]
        reply = user(f"call('acquire', {turn + 1}, {[lease]}, 0, False, [], {[claim]})")
        assert reply.startswith("['decisions'"), (claim, reply)
        granted += reply.endswith(", None]]]\n")
        answer = user(f"call('status', 999, ['/image'], {[claim]})[0]")
        assert answer in ("'status'\n", "'done'\n"), claim
        assert is_flagged(alpha.lun), claim
    assert granted > 0 and alpha.daemon.poll() is None
    made = {path for path in set(cluster.folder.rglob("*")) - before
            if not path.is_relative_to(alpha.folder)}
    assert made <= {pool / ".tenure-name", pool / "a/.tenure-name"}
