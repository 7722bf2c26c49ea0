"""A daemon joins only on a host that is set up as safety needs, and resumes on any."""

import contextlib
import socket
import subprocess
import threading

import pytest
from small_cluster import PATIENCE, Host, eventually
from test_users import needs_root


class Interpreter:
    """Stands between daemon and feeder, and answers `check` itself once it has an `answer`."""

    def __init__(self, host):
        self.answer = None
        self.feeder = (host.folder / "watchdog").rename(host.folder / "feeder")
        self.listener = socket.create_server(str(host.folder / "watchdog"), family=socket.AF_UNIX)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            daemon, feeder = self.listener.accept()[0], socket.socket(socket.AF_UNIX)
            feeder.connect(str(self.feeder))
            for ends in (daemon, feeder), (feeder, daemon):
                threading.Thread(target=self.relay, args=ends, daemon=True).start()

    def relay(self, source, sink):
        with contextlib.suppress(OSError):
            while (message := socket.recv_fds(source, 4096, 1))[0]:
                if self.answer and message[0] == b"check\n":
                    source.sendall(self.answer)
                else:
                    socket.send_fds(sink, [message[0]], message[1])
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def host(cluster):
    cluster.format()
    return Host(cluster, "alpha")


@pytest.mark.parametrize("answer, reason", [
    (b"error watchdog.stop_on_reboot is not 0\n", "watchdog.stop_on_reboot is not 0"),
    (b"error unknown request\n", "systemctl restart tenure-watchdog")])
def test_a_daemon_does_not_join_if_the_watchdog_could_be_stopped(cluster, host, answer, reason):
    Interpreter(host).answer = answer
    before = cluster.contents()
    assert host.start_daemon().wait(PATIENCE) == 1
    assert "refusing to join" in host.log() and reason in host.log()
    assert cluster.contents() == before and host.device_state.read_text() == "inactive\n"


def test_a_daemon_that_resumes_only_warns(host):
    interpreter = Interpreter(host)
    host.start_daemon()
    eventually(lambda: host.event("voting"))
    host.hold("vm")
    interpreter.answer = b"error watchdog.stop_on_reboot is not 0\n"
    assert host.tenure("restart").returncode == 0
    eventually(lambda: "could not join: watchdog.stop_on_reboot is not 0" in host.log())
    assert not host.gets("vm")


def test_a_host_with_a_real_watchdog_refuses_disks_that_have_no_wwid(cluster, host):
    """L25. The feeder's answer says that its device is real."""
    Interpreter(host).answer = b"ok 1\n"
    before = cluster.contents()
    assert host.start_daemon().wait(PATIENCE) == 1
    assert "has no WWID" in host.log() and "tenure maintain --allow-no-wwid" in host.log()
    assert cluster.contents() == before and host.device_state.read_text() == "inactive\n"


def test_unless_the_cluster_allows_them(cluster):
    cluster.format("--allow-no-wwid")
    host = Host(cluster, "alpha")
    Interpreter(host).answer = b"ok 1\n"
    host.start_daemon()
    eventually(lambda: host.event("voting"))
    host.hold("vm")
    assert host.tenure("restart").returncode == 0


# Hiding BTF would not do: the record is the whole kernel's, so the daemon would find another's.
WITHOUT_BPF = ["strace", "-fo", "/dev/null", "--trace=bpf", "--inject=bpf:error=ENOSYS"]


@needs_root
def test_a_host_with_a_real_watchdog_does_not_join_with_no_record_of_forks(cluster):
    cluster.format("--allow-no-wwid")
    host = Host(cluster, "alpha")
    Interpreter(host).answer = b"ok 1\n"
    before = cluster.contents()
    assert host.start_daemon(under=[*WITHOUT_BPF, "-D"]).wait(PATIENCE) == 1
    assert "refusing to join" in host.log() and "forks cannot be recorded" in host.log()
    assert cluster.contents() == before and host.device_state.read_text() == "inactive\n"


@needs_root
def test_nor_is_its_daemon_replaced_by_such_a_one(cluster):
    """The running daemon keeps its record, and its successor could get none."""
    cluster.format("--allow-no-wwid")
    host = Host(cluster, "alpha")
    Interpreter(host).answer = b"ok 1\n"
    host.start_daemon()
    host.await_event()
    host.hold("vm", "--wait", str(PATIENCE))
    tracer = cluster.start(*WITHOUT_BPF, "-p", host.daemon.pid, stderr=subprocess.PIPE)
    assert any("attached" in line for line in tracer.stderr)
    refused = host.tenure("restart")
    assert refused.returncode != 0 and "forks cannot be recorded" in refused.stderr
    tracer.terminate()
    tracer.wait()
    assert not host.gets("vm")


@needs_root
def test_one_that_resumes_so_after_a_crash_grants_nothing_and_frees_no_dead_holders_lease(cluster):
    cluster.format("--allow-no-wwid")
    host = Host(cluster, "alpha")
    Interpreter(host).answer = b"ok 1\n"
    host.start_daemon()
    host.await_event()
    holder = host.hold("vm", "--wait", str(PATIENCE), "--image-disk", "none")

    def crash(**options):
        host.daemon.kill()
        host.daemon.wait()
        host.start_daemon(**options)

    crash(under=["setpriv", "--bounding-set=-sys_admin,-bpf"])
    refused = host.tenure("run", "new", "--wait", str(PATIENCE), "--", "true")
    assert refused.returncode == 2 and "forks cannot be recorded" in refused.stderr
    holder.kill()
    holder.stdin.close()
    eventually(lambda: "until a daemon can read the record of forks" in host.log())
    assert host.status("vm")["leases"][0]["state"] == "held"
    crash()
    assert host.gets("vm", wait=PATIENCE)
