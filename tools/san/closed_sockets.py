"""Sockets to a storage port that the tracer did not see closed, as it had yet to start."""

from qemu.cluster import Host, expect
from qemu.guest import wait_for
from san.open_images import replace_daemon
from san.rig import ISCSI, San

# Its peers never read, so their bytes stay. The last port's socket is only shut down at first, and
# at /run/again it is connected anew, filled and closed.
LEAVE_SOCKETS = """import contextlib, ctypes, os, socket, time
def fill(link, server):
    link.setblocking(True)
    link.connect(server.getsockname())
    link.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while True: link.send(bytes(1 << 16))
servers = [socket.create_server(("127.0.0.1", port)) for port in (7000, 7001, 7002)]
closed, shut, reused = links = [socket.socket() for _ in servers]
for link, server in zip(links, servers):
    fill(link, server)
    link.shutdown(socket.SHUT_WR)
closed.close()
open("/run/closed", "w").close()
while not os.path.exists("/run/again"): time.sleep(0.1)
assert ctypes.CDLL(None).connect(reused.fileno(), bytes(16), 16) == 0
fill(reused, servers[-1])
reused.close()
os.unlink("/run/again")
time.sleep(3600)
"""
UNSENT = "ss -Htn state fin-wait-1 '( dport >= 7000 and dport <= 7002 )'"


def hold(host: Host) -> None:
    host.run("rm -f /run/holds\n"
             "systemd-run --collect -u holder tenure run vm --wait 60 -- "
             "sh -c 'touch /run/holds; exec sleep inf'")
    wait_for("the holder", lambda: host.has("/run/holds"))


def kill_and_take(host: Host, wait: int) -> bool:
    host.run("systemctl kill -s KILL holder")
    return host.attempt(f"tenure run vm --wait {wait} -- true").status == 0


def sockets_before_the_first_daemon(san: San) -> str:
    [host] = san.boot(ISCSI, hosts=1, watches_image=False)
    host.run("sysctl net.ipv4.tcp_orphan_retries=100\n"  # Or TCP would give up in two minutes.
             f"systemd-run -u sockets python3 {san.share('sockets.py', LEAVE_SOCKETS)}")
    wait_for("the closed sockets", lambda: host.has("/run/closed"))
    host.join()
    for how in "crash", "reload", None:
        hold(host)
        if how:
            replace_daemon(host, how)
        expect(kill_and_take(host, 40), f"the lease has stayed: {host.status()['leases']}")
    expect(host.run(UNSENT).count("\n") == 3, "a socket has gone, so this has shown nothing")

    hold(host)
    host.run("touch /run/again; while [[ -e /run/again ]]; do sleep 0.1; done")
    expect(not kill_and_take(host, 20), "the lease passed over a socket that was open under it")
    expect("port 7002" in str(host.status()["leases"]), "status does not name the socket")
    host.run("systemctl stop sockets; tenure run vm --wait 60 -- true")
    host.expect_no_reset()
    return "only the one that was connected again kept the lease"


STORIES = [sockets_before_the_first_daemon]
