"""A daemon that keeps crashing with a pulse in flight."""

import signal
import time

from small_cluster import PATIENCE, RawClient, eventually
from test_restart import kill_daemon, resumptions

DRAIN = 5
WAITING = "clients wait until the disks have drained"


def renewal_age(host):
    lines = host.tenure("metrics").stdout.splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("tenure_renewal_age"))


def test_a_daemon_that_is_short_of_slots_serves_no_client_until_it_has_drained(cluster):
    cluster.format("--ride-out", "600", "--drain", str(DRAIN))
    [host] = cluster.join("alpha")
    holder = host.hold("vm")
    for _ in range(10):
        for server in cluster.servers.values():
            server.send_signal(signal.SIGSTOP)
        eventually(lambda: renewal_age(host) > 1.5)
        kill_daemon(host)
        for server in cluster.servers.values():
            server.send_signal(signal.SIGCONT)
        before, started = resumptions(host), time.monotonic()
        host.start_daemon()
        eventually(lambda: resumptions(host) > before or WAITING in host.log())
        if WAITING in host.log():
            break

    RawClient(host.socket).sync()
    assert time.monotonic() - started > DRAIN
    assert holder.poll() is None and host.gets("other", wait=PATIENCE)
