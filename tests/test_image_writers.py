"""A lease that names its image stays until nothing on its host has that open for writing."""

import os
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import hidden_writers
import pytest
from loop_devices import attach_loop
from small_cluster import PATIENCE, Host, RawClient, eventually
from test_aliases import FILE
from test_bundles import attempt
from test_escapes import DROP_MARK, needs_cgroups, scope  # noqa: F401
from test_image_paths import hosts, pool  # noqa: F401
from test_strangers import kill
from test_uncovered_writers import TwoWriters, open_bug
from test_users import ALICE, needs_root, paused

# flake8: noqa: F811

OPEN = f"{DROP_MARK}; import sys; image = open(*sys.argv[1:3]); print(flush=True); sys.stdin.read()"
FROM_A_THREAD = f"""{DROP_MARK}; import ctypes, sys, threading
image = open(*sys.argv[1:3])
threading.Thread(target=sys.stdin.read).start()
print(flush=True)
ctypes.CDLL(None).pthread_exit(0)"""

WHEN_ASKED = f"print(flush=True); input(); {OPEN}"
MAP = f"""{DROP_MARK}; import ctypes, mmap, sys
with open(*sys.argv[1:3]) as image:
    image.truncate(4096)
    assert ctypes.CDLL(None).mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, image.fileno(),
                                  ctypes.c_long(0)) != -1
print(flush=True); sys.stdin.read()"""


def start_worker(cluster, image, mode="r+", code=OPEN):
    """As a service does."""
    worker = cluster.start(sys.executable, "-c", code, image, mode, start_new_session=True,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert worker.stdout.readline()
    return worker


def is_free(host, image):
    return attempt(host, "--image", image, "--wait", str(PATIENCE - 5)) == 0


def check_kept_until(end, hosts, image, writer=""):
    eventually(lambda: f"{writer} to close its image" in hosts[0].tenure("who", "--image", image).stdout)
    assert attempt(hosts[1], "--image", image) == 75
    end()
    assert is_free(hosts[1], image)


def start_holder(python, host, image, ending):
    holder = python(host, f"""
        lease = client.acquire(image=sys.argv[1], wait=60)
        print(); input()
        {ending}
        print(); input()
        """, image)
    assert holder.stdout.readline()
    return holder


@pytest.mark.parametrize("ending", ["os._exit(1)", "lease.release(aborted=True)"])
def test_a_services_worker_keeps_the_image(cluster, hosts, pool, python, ending):
    holder = start_holder(python, hosts[0], pool / "current", ending)
    worker = start_worker(cluster, pool / "old")
    print(file=holder.stdin, flush=True)
    assert holder.stdout.readline() == ("" if "exit" in ending else "\n")
    assert hosts[0].tenure("restart").returncode == 0
    check_kept_until(worker.kill, hosts, pool / "old")


@pytest.mark.parametrize("case", ["plain", "offer", "rename", "thread"])
def test_so_it_does_after_a_command_that_succeeded(cluster, hosts, pool, case):
    image = pool / "old"
    holder = hosts[0].hold("--image", image, *(["--offer", "60"] if case == "offer" else []))
    worker = start_worker(cluster, image, code=FROM_A_THREAD if case == "thread" else OPEN)
    if case == "rename":
        image = image.rename(pool / "renamed")
    holder.stdin.close()
    assert holder.wait(PATIENCE) == (75 if case == "offer" else 0)
    check_kept_until(worker.kill, hosts, image)


@needs_root
def test_so_does_a_container_that_has_it_under_another_name(cluster, hosts, pool):
    holder = hosts[0].hold("--image", pool / "old")
    script = ('mount -t tmpfs none /mnt && touch /mnt/disk && mount --bind "$0" /mnt/disk && '
              "exec 3<>/mnt/disk && umount -l /mnt/disk && echo && exec cat")
    worker = cluster.start("unshare", "--mount", "prlimit", "--locks=0", "sh", "-c", script,
                           pool / "old", start_new_session=True, stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE)
    assert worker.stdout.readline()
    kill(holder)
    check_kept_until(worker.kill, hosts, pool / "old")


@contextmanager
def loop_on(file, *options):
    device = attach_loop(file, *options)
    try:
        yield device
    finally:
        subprocess.run(["losetup", "--detach", device], check=True)


@pytest.fixture
def host_with_a_device(cluster):
    (backing := cluster.folder / "lun").write_bytes(bytes(1 << 20))
    with loop_on(backing) as device:
        cluster.format()
        (settings := cluster.folder / "tenure.toml").write_text(f'image_names."{device}" = "lun"')
        host = Host(cluster, "alpha")
        host.start_daemon("--config", settings)
        host.await_event()
        yield host, device


@needs_root
@pytest.mark.parametrize("is_older", [False, True])
def test_so_does_one_that_has_opened_a_device_and_dropped_root(cluster, host_with_a_device,
                                                               is_older):
    host, device = host_with_a_device
    code = OPEN.replace("print", f"import os; os.setuid({ALICE}); print")
    if is_older:
        worker = start_worker(cluster, device, code=WHEN_ASKED.replace(OPEN, code))
    holder = host.hold("--image", device)
    if is_older:
        ask(worker)
    else:
        worker = start_worker(cluster, device, code=code)
    kill(holder)
    check_kept_until(worker.kill, [host, host], device)


@needs_root
@pytest.mark.parametrize("way", ["ring", "thread"])
def test_or_hides_a_device(cluster, host_with_a_device, way):
    host, device = host_with_a_device
    holder = host.hold("--image", device)
    worker = start_hider(cluster, device, way)
    kill(holder)
    check_kept_until(worker.kill, [host, host], device, f"process {worker.pid}")


@needs_root
@pytest.mark.parametrize("restarts", [False, True])
def test_so_it_does_for_a_lease_that_is_named_for_a_devices_path(cluster, host_with_a_device,
                                                                 restarts):
    host, device = host_with_a_device
    (link := cluster.folder / "vm").symlink_to(device)
    holder = host.hold(link)
    assert not restarts or host.tenure("restart").returncode == 0
    worker = start_worker(cluster, device)
    kill(holder)
    check_kept_until(worker.kill, [host, host], device, f"process {worker.pid}")


def test_so_does_one_that_has_only_a_mapping(cluster, hosts, pool):
    holder = hosts[0].hold("--image", pool / "old")
    worker = start_worker(cluster, pool / "old", code=MAP)
    kill(holder)
    check_kept_until(worker.kill, hosts, pool / "old", f"process {worker.pid}")


def expect_kept_after_a_death(hosts, image):
    eventually(lambda: "keeps its image open" in hosts[0].log()
               or hosts[1].status(image)["leases"][0]["state"] == "free", 4 * PATIENCE)
    if "keeps its image open" not in hosts[0].log():
        raise TwoWriters


@needs_root
def test_and_an_older_service_that_opens_it_when_asked(cluster, hosts, pool):
    service = start_worker(cluster, pool / "old", code=WHEN_ASKED)
    holder = hosts[0].hold("--image", pool / "old")
    print(file=service.stdin, flush=True)
    assert service.stdout.readline()
    kill(holder)
    expect_kept_after_a_death(hosts, pool / "old")


def ask(service):
    print(file=service.stdin, flush=True)
    assert service.stdout.readline()


@needs_root
def test_even_after_a_command_that_succeeded_and_many_other_opens(cluster, hosts, pool):
    service = start_worker(cluster, pool / "old", code=WHEN_ASKED)
    holder = hosts[0].hold("--image", pool / "current")
    ask(service)
    subprocess.check_call(["sh", "-c", 'for n in $(seq 600); do (: <"$0"); done', pool / "old"])
    holder.stdin.close()
    assert holder.wait(PATIENCE) == 0
    check_kept_until(service.kill, hosts, pool / "old")


@needs_root
def test_even_after_a_restart(cluster, hosts, pool):
    service = start_worker(cluster, pool / "old", code=WHEN_ASKED)
    holder = hosts[0].hold("--image", pool / "old")
    assert hosts[0].tenure("restart").returncode == 0
    ask(service)
    kill(holder)
    expect_kept_after_a_death(hosts, pool / "old")


@pytest.mark.parametrize("ending", ["lease.release()", "with lease: os.system('true')"])
def test_and_after_a_program_that_ends_well(cluster, hosts, pool, python, ending):
    worker = start_worker(cluster, pool / "old")
    ask(start_holder(python, hosts[0], pool / "old", ending))
    check_kept_until(worker.kill, hosts, pool / "old", f"process {worker.pid}")


def test_so_does_the_holder_itself(hosts, pool, python):
    """What it wrote is still in the program's own buffer."""
    holder = start_holder(python, hosts[0], pool / "old", (
        "image = open(sys.argv[1], 'w'); image.write('late'); lease.release(); "
        "print(); input(); image.close()"))
    ask(holder)
    check_kept_until(lambda: ask(holder), hosts, pool / "old", f"process {holder.pid}")


def test_a_program_gets_no_offer_while_its_child_has_the_image_open(hosts, pool, python):
    holder = python(hosts[0], """
        import subprocess
        lease = client.acquire(image=sys.argv[1], wait=60)
        child = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=open(sys.argv[1], "a"))
        try:
            lease.offer()
            print("offered")
        except tenure.Error as error:
            print(error)
        input(); child.communicate(); print(); input()
        """, pool / "old")
    assert "no offer is made" in holder.stdout.readline()
    check_kept_until(lambda: ask(holder), hosts, pool / "old")


def test_a_lease_that_is_named_for_a_files_path_waits_too(cluster, hosts, pool):
    holder = hosts[0].hold(pool / "old")
    worker = start_worker(cluster, pool / "old")
    kill(holder)
    check_kept_until(worker.kill, hosts, pool / "old", f"process {worker.pid}")


def test_but_not_if_that_file_is_no_image(cluster, hosts):
    (file := cluster.folder / "local").touch()
    start_worker(cluster, file)
    assert hosts[0].gets(file, wait=PATIENCE) and hosts[1].gets(file, wait=PATIENCE)


def start_hider(cluster, image, way):
    return start_worker(cluster, image, way, code=Path(hidden_writers.__file__).read_text())


@pytest.mark.parametrize("way", ["ring", "thread"])
def test_so_does_one_whose_process_lists_no_descriptor(cluster, hosts, pool, way):
    holder = hosts[0].hold("--image", pool / "old")
    worker = start_hider(cluster, pool / "old", way)
    image = (pool / "old").rename(pool / "re named")
    kill(holder)
    check_kept_until(worker.kill, hosts, image, f"process {worker.pid}")


@needs_root
@pytest.mark.parametrize("way", ["queue", "bare_ring"])
def test_and_one_that_only_the_kernels_count_shows(cluster, hosts, pool, way):
    holder = hosts[0].hold("--image", pool / "old")
    worker = start_hider(cluster, pool / "old", way)
    image = (pool / "old").rename(pool / "renamed")
    assert hosts[0].tenure("restart").returncode == 0
    kill(holder)
    check_kept_until(worker.kill, hosts, image, "/proc does not show")


@needs_root
def test_even_for_a_user_whose_file_system_only_a_container_has(cluster, hosts, pool, python):
    cluster.folder.chmod(0o755)
    image = pool / cluster.folder.name
    holder = python(hosts[0], f"""
        import ctypes, subprocess
        assert ctypes.CDLL(None).unshare(0x20000) == 0  # CLONE_NEWNS
        subprocess.check_call(["sh", "-c", 'mount --make-rprivate / && mount -t tmpfs none "$0" && '
                               'touch "$1"', *sys.argv[1:]])
        os.setuid({ALICE})
        lease = client.acquire(image=sys.argv[2], wait=60)
        print(); input()
        lease.release()
        print(); input()
        """, pool, image)
    assert holder.stdout.readline()
    start_hider(cluster, f"/proc/{holder.pid}/root{image}", "queue")
    ask(holder)
    eventually(lambda: "keeps its image open" in hosts[0].log())
    assert "/proc does not show keeps its image open" in hosts[0].log()


def is_kept_with_no_count(host, image):
    """As on NFS. This client gives the daemon no handle by which to ask for one."""
    client = RawClient(host.socket)
    take_with_no_time_of_birth(client, image, image.stat().st_ino)
    client.send("release", 2, [str(image)], True)
    assert client.receive() == ["done", 2, None]
    eventually(lambda: "keeps its image open" in host.log() or "released" in host.log())
    return "keeps its image open" in host.log()


@open_bug("S140: Linux does not show which descriptors a socket's queue has")
def test_even_if_linux_shows_no_count(cluster, hosts, pool):
    (image := pool / cluster.folder.name).touch()
    start_hider(cluster, image, "queue")
    if not is_kept_with_no_count(hosts[0], image):
        raise TwoWriters


@needs_root
@pytest.mark.parametrize("is_the_image", [True, False])
def test_a_loop_device_goes_by_its_files_inode_and_not_its_name(hosts, pool, is_the_image):
    """Its path leads nowhere, as if it were a container's, or a server's that is not cached."""
    (image := pool / pool.parent.name).write_bytes(bytes(4096))
    (pool / "other").mkdir()
    if is_the_image:
        os.link(image, behind := pool / "link")
    else:
        (behind := pool / "other" / image.name).write_bytes(bytes(4096))
    with loop_on(behind):
        behind.unlink()
        assert is_kept_with_no_count(hosts[0], image) == is_the_image


@needs_root
def test_so_does_a_ring_once_its_server_has_answered(cluster, hosts, pool):
    check_ring_on_another_file_of_that_name(cluster, hosts, pool, server_hangs=False)


def check_ring_on_another_file_of_that_name(cluster, hosts, pool, server_hangs):
    (mount := cluster.folder / "mount").mkdir()
    (image := pool / cluster.folder.name).touch()
    server = cluster.start("nbdfuse", mount / image.name, "--command", "nbdkit", "-s", "null", "1M")
    eventually((mount / image.name).exists)
    worker = start_hider(cluster, mount / image.name, "ring")
    try:
        time.sleep(1.5)  # FUSE trusts a name for a second.
        with paused(server) if server_hangs else nullcontext():
            assert is_kept_with_no_count(hosts[0], image) == server_hangs
        assert is_free(hosts[1], image)
    finally:
        worker.kill()
        server.terminate()
        server.wait(PATIENCE)


@needs_root
def test_and_a_loop_device_unless_it_is_read_only(hosts, pool):
    (image := pool / "old").write_bytes(bytes(4096))
    holder = hosts[0].hold("--image", image)
    with loop_on(image, "--read-only"), ExitStack() as attached:
        device = attached.enter_context(loop_on(image))
        kill(holder)
        check_kept_until(attached.close, hosts, image, device)


@needs_cgroups
def test_so_does_a_descendant_that_has_shed_every_link(cluster, hosts, pool, python, scope):
    holder = python(hosts[0], """
        import subprocess
        client.acquire(image=sys.argv[-2], wait=60)
        subprocess.run(sys.argv[1:])
        """, "sh", "-c", f'echo $$ >{scope}/cgroup.procs && exec setsid "$@"', "-", sys.executable,
                    "-c", OPEN, pool / "old", "r+")
    assert holder.stdout.readline()
    holder.kill()
    eventually(lambda: "keeps its leases held" in hosts[0].log())
    assert attempt(hosts[1], "--image", pool / "old") == 75
    holder.stdin.close()
    assert is_free(hosts[1], pool / "old")


def test_no_reader_or_writer_of_another_file_does(cluster, hosts, pool):
    holder = hosts[0].hold("--image", pool / "old")
    start_worker(cluster, pool / "old", "r")
    start_worker(cluster, pool / "new")
    (pool / "old").rename(pool / "renamed")
    (pool / "old").touch()
    for way in "ring", "queue":
        start_hider(cluster, pool / "old", way)
    holder.stdin.close()
    assert is_free(hosts[1], pool / "renamed")


def test_a_child_that_has_the_image_open_keeps_it_after_a_call_of_release(hosts, pool, python):
    hosts[0].hold("another-in-its-session", "--wait", str(PATIENCE))
    holder = start_holder(python, hosts[0], pool / "old", (
        "import subprocess; "
        "worker = subprocess.Popen('cat', stdin=subprocess.PIPE, stdout=open(sys.argv[1], 'a')); "
        "lease.release(); print(); input(); worker.stdin.close()"))
    ask(holder)
    check_kept_until(lambda: ask(holder), hosts, pool / "old")


@needs_root
def test_even_one_that_has_lost_its_mark_as_under_su(hosts, pool, python):
    hosts[0].hold("another-in-its-session", "--wait", str(PATIENCE))
    holder = start_holder(python, hosts[0], pool / "old", (
        "from subprocess import PIPE, Popen; "
        f"worker = Popen([sys.executable, '-c', {OPEN!r}, sys.argv[1], 'a'], stdin=PIPE, "
        "stdout=PIPE); worker.stdout.readline(); "
        "lease.release(); print(); input(); worker.communicate()"))
    ask(holder)
    check_kept_until(lambda: ask(holder), hosts, pool / "old")


def test_so_does_a_child_from_before_the_grant_but_not_one_that_reads(hosts, pool, python):
    holder = python(hosts[0], """
        import subprocess
        def start(*command):
            return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                    bufsize=0)
        worker = start("sh", "-c", 'read _; exec cat 3>>"$0"', sys.argv[1])
        lease = client.acquire(image=sys.argv[1], wait=60)
        reader = start("sh", "-c", 'read _; exec cat 3<"$0"', sys.argv[1])
        for child in worker, reader:
            child.stdin.write(b"open\\nopened\\n")
            assert child.stdout.readline()
        lease.release()
        print(); input()
        worker.communicate()
        print(); input()
        """, pool / "old")
    assert holder.stdout.readline()
    check_kept_until(lambda: ask(holder), hosts, pool / "old")


def on_a_new_file_system(cluster, folder, *command, **options):
    """Each has a file `old`, with the same inode number."""
    script = 'mount -t tmpfs none "$0" && cd "$0" && touch old && exec "$@"'
    process = cluster.start("unshare", "--mount", "sh", "-c", script, folder, *command, **options,
                            start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    if not process.stdout.readline():
        pytest.skip("this user cannot mount")
    return process


def test_a_writer_of_another_file_systems_file_keeps_nothing(cluster, hosts, pool, tmp_path):
    holder = on_a_new_file_system(cluster, pool, cluster.bin_dir / "tenure", "run", "--image",
                                  "old", "--", "sh", "-c", "echo; cat", env=hosts[0].environment)
    on_a_new_file_system(cluster, tmp_path, sys.executable, "-c", OPEN, "old", "r+")
    holder.stdin.close()
    holder.wait(PATIENCE)
    assert is_free(hosts[1], pool / "old")


def take_with_no_time_of_birth(client, image, inode):
    file = [0, FILE, str(image), 0, 0, str(image), inode, "", str(image.parent), "ext2", ""]
    client.send("acquire", 1, [["", None, 0, False, "", str(image)]], PATIENCE * 10**6, False, [],
                [file])
    assert client.receive()[3][0][2] is None


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="R142")
def test_nor_does_it_if_the_image_shows_no_time_of_birth(cluster, hosts, pool, tmp_path):
    (other := tmp_path / "old").touch()
    client = RawClient(hosts[0].socket)
    take_with_no_time_of_birth(client, pool / "old", other.stat().st_ino)
    start_worker(cluster, other)
    client.send("release", 2, [str(pool / "old")], False)
    assert client.receive() == ["done", 2, None]
    eventually(lambda: "keeps its image open" in hosts[0].log() or "released" in hosts[0].log())
    if "keeps its image open" in hosts[0].log():
        pytest.fail("the writer of another file keeps the lease")


def test_a_restart_forgets_no_command(cluster, hosts, pool):
    """These are the requests of `tenure run`, with the restart just before its release."""
    image, client = pool / "old", RawClient(hosts[0].socket, version=0)
    client.send("hello", 1, token := 17)
    take_with_no_time_of_birth(client, image, image.stat().st_ino)
    worker = start_worker(cluster, image)
    client.send("flush", 2)
    assert client.receive()[:2] == ["done", 2]
    assert hosts[0].tenure("restart").returncode == 0
    client = RawClient(hosts[0].socket, version=0)
    client.send("hello", 1, token, 0, 2, True)
    client.send("release", 3, [str(image)], True)
    assert client.receive() == ["done", 3, None]
    check_kept_until(worker.kill, hosts, image)


@needs_root
def test_a_take_back_forgets_no_service(cluster, hosts, pool, python):
    service = start_worker(cluster, pool / "old", code=WHEN_ASKED)
    holder = start_holder(python, hosts[0], pool / "old", "lease.offer(); lease.take_back(wait=30)")
    for process in holder, service:
        print(file=process.stdin, flush=True)
        assert process.stdout.readline()
    holder.kill()
    expect_kept_after_a_death(hosts, pool / "old")


def test_a_grant_looks_at_no_other_processes_descriptors(cluster, pool):
    cluster.format()
    (settings := cluster.folder / "tenure.toml").write_text(f'image_names."{pool}" = "pool"')
    host, trace = Host(cluster, "alpha"), cluster.folder / "trace"
    host.start_daemon("--config", settings, under=["strace", "-Dfo", trace, "--trace=openat"])
    host.await_event()
    host.hold("--image", pool / "old", "--wait", str(PATIENCE))
    opened = trace.read_text()
    assert "/proc/" in opened and f"/proc/{os.getpid()}/fd" not in opened


def test_a_writer_of_a_later_file_with_the_images_inode_keeps_nothing(cluster, hosts, pool):
    image, client = pool / "old", RawClient(hosts[0].socket)
    later, born = (pool / "new").stat(), 1
    file = [0, FILE, str(image), 0, 0, str(image), later.st_ino, "", "/", "ext4", "", "", born,
            later.st_dev]
    client.send("acquire", 1, [["", None, 0, False, "", str(image)]], PATIENCE * 10**6, False, [],
                [file])
    assert client.receive()[3][0][2] is None
    start_worker(cluster, pool / "new")
    client.send("release", 2, [str(image)], False)
    eventually(lambda: "keeps its image open" in hosts[0].log() or "released" in hosts[0].log())
    assert "keeps its image open" not in hosts[0].log()


def test_the_daemon_keeps_no_mark_on_an_image(hosts, pool):
    hosts[0].hold("--image", pool / "new")
    assert attempt(hosts[0], "--image", pool / "old") == 0
    files = Path(f"/proc/{hosts[0].daemon.pid}/fd").iterdir()
    assert not [file for file in files if "notify" in os.path.realpath(file)]
