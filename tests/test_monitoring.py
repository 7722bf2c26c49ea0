"""The daemon's metrics and log, and the example alerts."""

import contextlib
import http.client
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from onlooker import take
from small_cluster import PATIENCE, Host, RawClient, descriptors, eventually

ROOT = Path(__file__).resolve().parent.parent
ALERTS = ROOT / "packaging" / "prometheus"


def samples(text):
    lines = (line.rpartition(" ") for line in text.split("\n") if line.startswith("tenure_"))
    return {name.removeprefix("tenure_"): float(value) for name, _, value in lines}


def metrics(host):
    return samples(host.tenure("metrics").stdout)


def logged(host, pattern):
    return eventually(lambda: re.search(pattern, host.log()))


@pytest.fixture
def promtool():
    def run(*arguments, **options):
        return subprocess.run([ROOT / "scripts" / "promtool", *arguments], capture_output=True,
                              text=True, **options)

    if (done := run("--version")).returncode != 0:
        pytest.skip(f"Debian's promtool cannot be fetched: {done.stderr}")
    return run


def test_the_alerts_pass_their_unit_tests(promtool):
    for command in (["check", "rules", "alerts.yml"],
                    ["test", "rules", "alerts_test.yml", "early_alerts_test.yml"]):
        done = promtool(*command, cwd=ALERTS)
        assert done.returncode == 0, done.stdout + done.stderr
    assert set(re.findall(r"alert: (\w+)", (ALERTS / "alerts.yml").read_text())) == set(
        re.findall(r"alertname: (\w+)", (ALERTS / "alerts_test.yml").read_text()))


def test_promtool_accepts_the_metrics_of_a_host_with_any_name(cluster, promtool):
    cluster.format()
    [host] = cluster.join('a"\\n} 1 é')
    text = eventually(lambda: (done := host.tenure("metrics")).returncode == 0 and done.stdout)
    assert r'tenure_host_info{name="a\"\\n} 1 é",' in text
    done = promtool("check", "metrics", input=text)
    assert done.returncode == 0, done.stderr


def test_the_alerts_and_the_manual_name_the_metrics_that_exist(hosts):
    text = eventually(lambda: (done := hosts[0].tenure("metrics")).returncode == 0 and done.stdout)
    assert set(re.findall(r"tenure_(\w+)", (ALERTS / "alerts.yml").read_text())) <= {
        name.partition("{")[0] for name in samples(text)} | set(
            re.findall(r"# TYPE tenure_(\w+) gauge", text))
    manual = (ROOT / "docs" / "reference" / "monitoring.md").read_text()
    assert [name for name in re.findall(r"# TYPE tenure_(\w+)", text)
            if not re.search(f"`{name}[`{{]", manual)] == []


def test_metrics_follow_leases_and_disks(cluster, hosts):
    alpha, beta = hosts
    holder = alpha.hold("a", "b")
    assert not beta.gets("a")
    waiter = RawClient(beta.socket)
    waiter.ask(1, ["b"], wait=600)
    eventually(lambda: metrics(beta).get("leases_waiting") == 1)
    eventually(lambda: metrics(alpha).items() >= {
        "up": 1, "leases_held": 2, 'host_state{state="joined"}': 1, 'hosts{state="live"}': 2,
        'acquire_duration_seconds_count{outcome="granted"}': 2}.items())

    holder.communicate()
    waiter.receive()
    now = eventually(lambda: (found := metrics(beta))["up"] and found)
    assert (now["leases_held"], now["leases_waiting"]) == (1, 0)
    assert now['acquire_duration_seconds_count{outcome="busy"}'] == 1
    assert now['acquire_duration_seconds_bucket{outcome="granted",le="+Inf"}'] == 1
    assert now["renewal_age_seconds"] + now["time_to_expiry_seconds"] == pytest.approx(34)
    eventually(lambda: metrics(beta).get('disk_bytes_total{disk="0",op="write"}'))

    cluster.stop_disk(1)
    eventually(lambda: metrics(alpha).items() >= {
        "leases_held": 0, 'disk_state{disk="1",state="ok"}': 0,
        'disk_state{disk="1",state="unreachable"}': 1,
        'disk_disconnections_total{disk="1"}': 1}.items())
    logged(alpha, r"warning: disk 1 \(.*\) is unreachable: ")


def test_a_host_that_has_no_room_for_long_names_is_at_its_limit(hosts):
    hosts[0].hold(*(f"{number:05}".ljust(255, "x") for number in range(1024)))
    assert "no room" in hosts[0].tenure("run", "y" * 255, "--", "true").stderr
    found = metrics(hosts[0])
    assert found["lease_entries"] == found["lease_entries_limit"] == 1024


def test_the_daemon_listens_on_no_tcp_port(hosts):
    inodes = set(descriptors(hosts[0].daemon.pid).values())
    tables = [table.read_text() for table in Path("/proc/net").glob("tcp*")]
    assert any(inode.startswith("socket:") for inode in inodes) and tables
    assert not inodes & {f"socket:[{row.split()[9]}]" for table in tables
                         for row in table.splitlines()[1:]}


def get(port, path="/metrics", method="GET"):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, PATIENCE)) as server:
        server.request(method, path)
        response = server.getresponse()
        return response.status, response.read().decode()


def test_scrapers_reach_only_the_exporter_which_outlives_the_daemon(cluster, hosts):
    host = hosts[0]
    exporter = host.start_tenure("metrics", "--listen", "127.0.0.1:0")
    port = int(exporter.stderr.readline().split()[-1])
    taken = host.tenure("metrics", "--listen", f"127.0.0.1:{port}")
    assert taken.returncode == 2 and "in use" in taken.stderr

    with contextlib.ExitStack() as stack:
        for start in [b"", b"GET /met", b"GET /metrics HTTP/1.1\r\n\r\n", b"\xff" * 100_000,
                      b"POST /metrics HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"] * 4:
            scraper = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            with contextlib.suppress(ConnectionError):
                scraper.sendall(start)
        eventually(lambda: samples(get(port)[1]).get("leases_held") == 0)
        # The same page twice shows that the daemon was not asked twice.
        eventually(lambda: get(port) == get(port))
        assert (get(port, "/")[0], get(port, method="PUT")[0]) == (404, 405)

    host.daemon.send_signal(signal.SIGSTOP)
    eventually(lambda: samples(get(port)[1]) == {"up": 0})
    host.daemon.kill()
    host.daemon.wait()
    done = host.tenure("metrics")
    assert (done.returncode, samples(done.stdout)) == (69, {"up": 0})
    assert samples(get(port)[1]) == {"up": 0}


def test_the_log_says_who_held_what(hosts):
    host = hosts[0]
    name = 'vm", generation 1\u2028<3>forged'
    client = take(host, name)
    client.send("release", 2, [name], True)
    client.receive()
    quoted = re.escape(r'"vm\", generation 1\u2028<3>forged"')
    logged(host, f"info: granted {quoted}, generation {client.generation}, "
                 f"to process {os.getpid()} of user {os.getuid()}\n")
    logged(host, f"info: released {quoted}, generation {client.generation}, by process")

    holder = host.hold("db")
    holder.kill()
    os.kill(holder.command, signal.SIGKILL)
    logged(host, f'abandoned "db", generation [0-9]+, by process {holder.pid}')
    assert all(re.match(r"\d{4}-\d\d-\d\d [\d:.]{12} tenured \w+: ", line)
               for line in host.log().splitlines())


def test_the_log_says_why_a_renewal_was_late(cluster):
    cluster.format("--renew", "1", "--fence", "90")
    [host] = cluster.join("alpha")
    servers = [cluster.servers[disk] for disk in cluster.disks[1:]]
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    logged(host, r"warning: renewal overdue by .* s left to expiry; disk 0 is ok; "
                 r"disk 1 is unreachable: no answer for \d+ s; disk 2 is unreachable")
    servers[1].send_signal(signal.SIGCONT)
    logged(host, r"renewal \d+ was .* late, .* and [1-9]\d*\.\d s for disks 0 and 2\n")
    eventually(lambda: metrics(host).get("late_renewals_total"))

    host.daemon.send_signal(signal.SIGSTOP)
    eventually(lambda: "\nState:\tT" in Path(f"/proc/{host.daemon.pid}/status").read_text())
    time.sleep(3)
    host.daemon.send_signal(signal.SIGCONT)
    logged(host, r"warning: stalled: this daemon did not run for at least ([2-9]|\d\d)\.\d s")


def start_on_a_journal(cluster):
    """Returns a host whose stderr is a socket, as systemd sets one up, and the other end."""
    cluster.format()
    host = Host(cluster, "alpha")
    journal, stream = socket.socketpair()
    journal.settimeout(PATIENCE)
    facts = os.fstat(stream.fileno())
    with stream:
        host.daemon = cluster.start(
            cluster.bin_dir / "tenured", "--socket", host.socket, "--watchdog",
            host.folder / "watchdog", "--events", host.folder / "events", *cluster.disks,
            stderr=stream, env={**os.environ, "JOURNAL_STREAM": f"{facts.st_dev}:{facts.st_ino}"})
    eventually(lambda: host.event("voting"))
    return host, journal


def test_the_journal_gets_priorities_and_no_times(cluster):
    host, journal = start_on_a_journal(cluster)
    cluster.stop_disk(0)
    lines = []
    for line in journal.makefile():
        lines.append(line)
        if line.startswith("<4>disk 0 ") and "unreachable" in line:
            break
    assert any(line.startswith("<6>joined as host ID ") for line in lines)
    assert all(re.match(r"<[346]>(?!\d{4}-)", line) for line in lines)
    assert lines[-1].startswith("<4>disk 0 ")


def test_a_stalled_journal_holds_up_neither_clients_nor_the_exit(cluster):
    host, journal = start_on_a_journal(cluster)
    names = [f"{number:0>250}" for number in range(1000)]
    slow_sync = "tenure: the command has ended; waiting for this host's writes\n"
    for _ in range(4):
        holder = host.hold(*names)
        assert holder.communicate() in (("", ""), ("", slow_sync))
        assert holder.returncode == 0
    eventually(lambda: metrics(host).get("log_lines_dropped_total"))
    assert host.tenure("leave").returncode == 0
    assert host.daemon.wait(PATIENCE) == 0
    journal.close()
