"""Writers that outlast their lease, as the daemon cannot link them to it. Each is an open bug."""

import os
import socket
import struct
import sys
import threading
from pathlib import Path

import pytest

from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, Host, eventually
from test_users import needs_root, paused

TESTS = Path(__file__).parent


class TwoWriters(Exception):
    pass


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=TwoWriters, reason=reason)


def expect_kept(other):
    if other.gets("vm", wait=PATIENCE):
        raise TwoWriters


def send_a_write_when_told(path):
    """For a holder. It does not wait for the NBD server's answer."""
    link = socket.socket(socket.AF_UNIX)
    link.connect(path)
    link.recv(18, socket.MSG_WAITALL)
    link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
    link.recv(10, socket.MSG_WAITALL)
    print("connected", flush=True)
    input()
    link.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 255 << 20, 512) + bytes(512))
    print("sent", flush=True)
    return link


WRITE = (f"import sys; sys.path.append('{TESTS}'); import test_uncovered_writers as tests; "
         "link = tests.send_a_write_when_told(sys.argv[1])")


def expect_kept_for_its_write(cluster, holder, disk, other):
    assert holder.stdout.readline() == "connected\n"
    with paused(cluster.servers[disk]):
        print(file=holder.stdin, flush=True)
        assert holder.stdout.readline() == "sent\n"
        expect_kept(other)


def path_of(disk):
    return disk.partition("socket=")[2]


@open_bug("K111: a plain release waits for no child")
def test_a_child_keeps_the_lease_after_a_plain_release(hosts, python):
    holder = python(hosts[0], """
        import subprocess
        lease = client.acquire("vm")
        writer = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
        lease.release()
        print(); input()
        """)
    assert holder.stdout.readline() == "\n"
    expect_kept(hosts[1])


@open_bug("R100: nothing links a service to the holder that it writes for")
def test_a_service_that_writes_for_the_holder_keeps_the_lease(cluster, hosts, python):
    def serve():
        with listener.accept()[0], open(cluster.folder / "image", "w") as image:
            writing.set()
            while not ended.wait(0.1):
                print("data", file=image, flush=True)

    writing, ended = threading.Event(), threading.Event()
    listener = socket.create_server(str(cluster.folder / "service"), family=socket.AF_UNIX)
    threading.Thread(target=serve, daemon=True).start()
    python(hosts[0], """
        import socket
        client.acquire("vm")
        socket.socket(socket.AF_UNIX).connect(sys.argv[1])
        """, cluster.folder / "service")
    assert writing.wait(PATIENCE)
    try:
        expect_kept(hosts[1])
    finally:
        ended.set()


@needs_root
@pytest.mark.parametrize("server, port", [("127.0.0.1", 10809), ("::1", 10809),
                                          ("127.0.0.1", 3300), ("127.0.0.1", 6789)])
def test_a_command_that_has_connected_to_a_storage_port_is_drained(cluster, hosts, server, port):
    program = (f"import socket; address = '{server}', {port}\n"
               "listener = socket.create_server(address, family=socket.getaddrinfo(*address)[0][0])"
               "\nsocket.create_connection(address); print('connected'); input(); print('sent')")
    holder = hosts[0].start_tenure("run", "vm", "--", "unshare", "--net", "sh", "-c",
                                   'ip link set lo up; exec "$@"', "-", sys.executable, "-uc",
                                   program)
    expect_kept_for_its_write(cluster, holder, cluster.disks[2], hosts[1])
    assert hosts[1].gets("vm", wait=PATIENCE)


@pytest.fixture
def unusual_port(cluster):
    """The third lock disk is behind it."""
    with socket.socket() as keeper:
        keeper.bind(("127.0.0.1", 0))
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port = keeper.getsockname()[1]
        (file := cluster.folder / "third").write_bytes(b"")
        os.truncate(file, 256 << 20)
        cluster.disks[2] = f"nbd://127.0.0.1:{port}"
        cluster.servers[cluster.disks[2]] = cluster.start_nbdkit(
            f"{file}.pid", "-i", "127.0.0.1", "-p", str(port), "--filter=fua", "file", file,
            "fuamode=discard")
        cluster.format()
        yield port


@needs_root
def test_so_is_one_that_has_connected_to_a_lock_disks_port(cluster, unusual_port):
    """R102."""
    alpha, beta = cluster.join("alpha", "beta")
    holder = alpha.start_tenure(
        "run", "vm", "--wait", "60", "--", "bash", "-c",
        f"exec 3<>/dev/tcp/127.0.0.1/{unusual_port}; echo connected; read; echo sent")
    expect_kept_for_its_write(cluster, holder, cluster.disks[2], beta)
    assert beta.gets("vm", wait=PATIENCE)


@needs_root
@pytest.mark.parametrize("before, after", [("connect()", ""), ("", "connect()")])
def test_and_a_program_that_has(cluster, unusual_port, python, before, after):
    """R103. It connects before its first grant, or after."""
    alpha, beta = cluster.join("alpha", "beta")
    holder = python(alpha, f"""
        import socket
        links = []
        connect = lambda: links.append(socket.create_connection(("127.0.0.1", {unusual_port})))
        {before}
        with client.acquire("vm", image_disks=[2], wait=60):
            {after}
            print(); input()
        input()
        """)
    assert holder.stdout.readline()
    with paused(cluster.servers[cluster.disks[2]]):
        print(file=holder.stdin, flush=True)
        eventually(lambda: alpha.status("vm")["leases"][0]["state"] in ("draining", "free"))
        assert beta.tenure("run", "vm", "--wait", str(WRONG_RELEASE_SHOWS), "--", "true").returncode
    assert beta.gets("vm", wait=PATIENCE)


@needs_root
@pytest.mark.parametrize("disks, ending", [(None, "release"), ([2], "offer"), (None, "offer")])
def test_even_if_its_lease_is_unmapped_or_it_offers_that(cluster, unusual_port, python, disks,
                                                         ending):
    """R103."""
    [alpha] = cluster.join("alpha")
    holder = python(alpha, f"""
        import socket
        lease = client.acquire("vm", image_disks={disks}, wait=60)
        link = socket.create_connection(("127.0.0.1", {unusual_port}))
        print(); input()
        lease.{ending}()
        print(); input()
        """)
    assert holder.stdout.readline()
    with paused(cluster.servers[cluster.disks[2]]):
        print(file=holder.stdin, flush=True)
        states = eventually(lambda: [word for word in ("drain", "free", "offer")
                                     if word in alpha.tenure("who", "vm").stdout])
        assert states[0] == "drain"
    assert holder.stdout.readline()


@needs_root
def test_and_one_whose_server_the_host_has_only_now_logged_in_to(cluster, python):
    """R102. The daemon has a /sys/class of its own, where an iSCSI session appears."""
    cluster.format()
    alpha, classes = Host(cluster, "alpha"), cluster.folder / "class"
    classes.mkdir()
    (classes / "block").symlink_to("/sys/block")
    alpha.start_daemon(under=["unshare", "--mount", "sh", "-c",
                              f'mount --bind {classes} /sys/class; exec "$@"', "-"])
    alpha.await_event()
    (session := classes / "iscsi_connection/connection1:0").mkdir(parents=True)
    (session / "persistent_port").write_text("901\n")
    holder = python(alpha, """
        import subprocess
        with client.acquire("vm", image_disks=[2], wait=60):
            subprocess.run(["unshare", "--net", "bash", "-c", ": </dev/tcp/127.0.0.1/901"])
            print(); input()
        input()
        """)
    assert holder.stdout.readline()
    with paused(cluster.servers[cluster.disks[2]]):
        print(file=holder.stdin, flush=True)
        eventually(lambda: alpha.status("vm")["leases"][0]["state"] in ("draining", "free"))
        assert alpha.status("vm")["leases"][0]["state"] == "draining"


@needs_root
def test_but_not_one_that_has_connected_to_the_next_port(cluster, unusual_port, python):
    alpha, beta = cluster.join("alpha", "beta")
    holder = python(alpha, f"""
        import subprocess
        with client.acquire("vm", image_disks=[2], wait=60):
            subprocess.run(["unshare", "--net", "bash", "-c",
                            ": </dev/tcp/127.0.0.1/{unusual_port ^ 1}"])
            print(); input()
        input()
        """)
    assert holder.stdout.readline()
    with paused(cluster.servers[cluster.disks[2]]):
        print(file=holder.stdin, flush=True)
        assert beta.gets("vm", wait=PATIENCE)


def test_so_is_one_whose_image_is_a_network_disk(cluster, hosts):
    holder = hosts[0].start_tenure("run", "vm", "--image", "nbd://array/vm", "--image-disk", "2",
                                   "--wait", "60", "--", sys.executable, "-c", WRITE,
                                   path_of(cluster.disks[2]))
    expect_kept_for_its_write(cluster, holder, cluster.disks[2], hosts[1])
    assert hosts[1].gets("vm", wait=PATIENCE)


@needs_root
def test_and_such_a_programs_lease_that_names_its_disk(cluster, hosts, python):
    holder = python(hosts[0], f"""
        import subprocess
        with client.acquire("vm", image_disks=[2], wait=60):
            subprocess.run(["unshare", "--net", "bash", "-c", ": </dev/tcp/127.0.0.1/10809"])
            {WRITE}
        input()
        """, path_of(cluster.disks[2]))
    expect_kept_for_its_write(cluster, holder, cluster.disks[2], hosts[1])
    assert hosts[1].gets("vm", wait=PATIENCE)


@needs_root
@pytest.mark.parametrize("server, port", [("127.0.0.1", 10809), ("::1", 3300)])
def test_even_if_it_connected_before_its_first_grant(cluster, hosts, python, server, port):
    holder = python(hosts[0], f"""
        import ctypes, socket, subprocess
        assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        address = "{server}", {port}
        listener = socket.create_server(address, family=socket.getaddrinfo(*address)[0][0])
        storage = socket.create_connection(address)
        with client.acquire("vm", image_disks=[2], wait=60):
            storage.close()
            {WRITE}
        input()
        """, path_of(cluster.disks[2]))
    expect_kept_for_its_write(cluster, holder, cluster.disks[2], hosts[1])
    assert hosts[1].gets("vm", wait=PATIENCE)


@needs_root
def test_but_not_if_it_is_the_server_or_another_process_has_connected(cluster, hosts, python):
    holder = python(hosts[0], """
        import ctypes, socket, subprocess
        assert ctypes.CDLL(None).unshare(0x40000000) == 0
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        listener = socket.create_server(("127.0.0.1", 10809))
        other = subprocess.Popen(["bash", "-c", "exec cat 3</dev/tcp/127.0.0.1/10809"],
                                 stdin=subprocess.PIPE)
        served = listener.accept()
        with client.acquire("vm", image_disks=[2], wait=60):
            print(); input()
        input()
        """)
    assert holder.stdout.readline() and hosts[1].gets("first", wait=PATIENCE)
    with paused(cluster.servers[cluster.disks[2]]):
        print(file=holder.stdin, flush=True)
        assert hosts[1].gets("vm", wait=PATIENCE)


@needs_root
def test_no_grant_waits_for_the_tcp_tables_of_a_program_that_has_only_unix_sockets(cluster, python):
    """It has a network of its own, as a table that changes while it is read can lack a line."""
    cluster.format()
    host, trace = Host(cluster, "alpha"), cluster.folder / "trace"
    host.start_daemon(under=["strace", "-Dfo", trace, "--trace=openat"])
    host.await_event()
    holder = python(host, """
        import ctypes, socket
        client.close()
        assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET
        client, pair = tenure.Client(), socket.socketpair()
        client.acquire("vm", wait=60)
        print(); input()
        """)
    assert holder.stdout.readline()
    opened = trace.read_text()
    assert "/proc/" in opened and f"/proc/{holder.pid}/net/tcp" not in opened


@open_bug("R102: success is taken for the word that every write has ended")
def test_a_command_that_succeeds_with_a_write_unanswered_keeps_the_lease(cluster, hosts):
    holder = hosts[0].start_tenure("run", "vm", "--", sys.executable, "-c", WRITE,
                                   path_of(cluster.disks[2]))
    expect_kept_for_its_write(cluster, holder, cluster.disks[2], hosts[1])


@open_bug("R103: so is a release, or the end of a block with no exception")
def test_a_block_that_ends_with_a_write_unanswered_keeps_the_lease(cluster, hosts, python):
    holder = python(hosts[0], f'with client.acquire("vm"): {WRITE}\ninput()',
                    path_of(cluster.disks[2]))
    expect_kept_for_its_write(cluster, holder, cluster.disks[2], hosts[1])


@open_bug("R104: no drain reaches a server that has no lock disk")
def test_a_write_that_another_server_has_received_keeps_the_lease(cluster, hosts, python):
    server = cluster.add_disk("elsewhere")
    holder = python(hosts[0], f'client.acquire("vm"); {WRITE}; os._exit(1)', path_of(server))
    expect_kept_for_its_write(cluster, holder, server, hosts[1])


# No host can tell these from the cases above, so they are what a fix must not break.


def test_a_helper_may_outlive_a_plain_release(hosts, python):
    holder = python(hosts[0], """
        import subprocess
        with client.acquire("vm", wait=60) as lease:
            helper = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
            lease.release()
        print(); input()
        """)
    assert holder.stdout.readline() == "\n"
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_child_may_wait_for_its_parents_lease(cluster, hosts, python):
    holder = python(hosts[0], """
        import subprocess
        lease = client.acquire("vm", wait=60)
        heir = subprocess.Popen(sys.argv[1:])
        lease.release()
        sys.exit(heir.wait())
        """, cluster.bin_dir / "tenure", "run", "vm", "--wait", PATIENCE, "--", "true")
    assert holder.wait(4 * PATIENCE) == 0


@pytest.mark.parametrize("holder", ["command", "block"])
def test_a_clean_end_frees_the_lease_while_one_array_is_stalled(cluster, hosts, python, holder):
    assert all(host.gets("first", wait=PATIENCE) for host in hosts)
    if holder == "command":
        process = hosts[0].hold("vm")
    else:
        process = python(hosts[0], 'with client.acquire("vm"): print(); sys.stdin.read()')
        assert process.stdout.readline() == "\n"
    with paused(cluster.servers[cluster.disks[2]]):
        process.stdin.close()
        assert hosts[1].gets("vm", wait=PATIENCE)


@needs_root
def test_so_does_that_of_a_command_that_used_a_service_on_one_of_cephs_ports(cluster, hosts):
    check_not_drained_after_a_connection(cluster, hosts, 7000)


@needs_root
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="R161")
def test_or_an_unrelated_file_server(cluster, hosts):
    check_not_drained_after_a_connection(cluster, hosts, 445)


def check_not_drained_after_a_connection(cluster, hosts, port):
    program = (f"import socket; address = '127.0.0.1', {port}\n"
               "listener = socket.create_server(address)\n"
               "socket.create_connection(address); print(); input()")
    holder = hosts[0].start_tenure("run", "vm", "--", "unshare", "--net", "sh", "-c",
                                   'ip link set lo up; exec "$@"', "-", sys.executable, "-uc",
                                   program)
    assert holder.stdout.readline()

    def is_draining():
        return "connected to a storage server" in hosts[0].tenure("who", "vm").stdout

    with paused(cluster.servers[cluster.disks[2]]):
        print(file=holder.stdin, flush=True)
        eventually(lambda: holder.poll() == 0 or is_draining(), 4 * PATIENCE)
        if is_draining():
            pytest.fail("the lease waits for an array that its command did not use")
