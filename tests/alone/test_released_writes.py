"""A holder that runs on can give up its lease with writes still in the kernel."""

import signal
import sys
from pathlib import Path

import pytest
from small_cluster import PATIENCE, eventually
from test_dropped_root import reload
from test_late_writes import assert_held_until_written, image, turn  # noqa: F401
from test_restart import crash_and_resume
from test_users import needs_root

pytestmark = needs_root

SCRIPTS = Path(__file__).parent
# These scripts end by printing a line and reading their input.
SUBMIT = "sys.stdin = io.StringIO(); left = runpy.run_path({!r})"
AIO = SUBMIT.format(str(SCRIPTS / "aio_write.py"))
RING = SUBMIT.format(str(SCRIPTS / "ring_write.py")) + "; await_flight()"

WAYS = {
    "open": 'os.write(os.open(path, os.O_WRONLY), b"x")',
    "closed": 'with open(path, "r+b") as file: file.write(b"x")',
    "mapped": 'with open(path, "r+b") as file, mmap.mmap(file.fileno(), 1) as page: page[0] = 1',
    "child": 'subprocess.run(["dd", "of=" + path, "status=none"], input=b"x")',
    "running child": 'child = subprocess.Popen(["sh", "-c", "printf x >$0; echo; exec cat", path],'
                     " stdin=-1, stdout=-1); child.stdout.readline()",
    "thread": 'threading.Thread(target=os.write, args=(os.open(path, os.O_WRONLY | os.O_DIRECT),'
              ' mmap.mmap(-1, 4096))).start(); await_flight()',
    "aio": AIO,
    "aio, closed": AIO + '; os.close(left["image"])',
    "ring": RING,
    "closed ring": RING + '; left["queue"].close(); left["entries"].close(); '
                          'os.close(left["ring"]); os.close(left["image"])',
}

PROGRAM = """
import contextlib, io, mmap, os, runpy, subprocess, threading, time
path = sys.argv[1]

def await_flight():
    while open(f"/sys/block/{{os.path.basename(path)}}/inflight").read().split()[1] == "0":
        time.sleep(0.01)

with client.acquire("vm") as lease:
    with contextlib.redirect_stdout(io.StringIO()):
        {write}
    print(lease.generation, flush=True)
    {then}
print("done", flush=True)
sys.__stdin__.read()
"""


def start(python, host, device, way, then="pass"):
    program = python(host, PROGRAM.format(write=WAYS[way], then=then), device.path)
    return program, program.stdout.readline().strip()


def state(host):
    return host.status("vm")["leases"][0]["state"]


def waits_for_requests(host, device):
    """A drain or a slow `sync` would keep the lease too, but only for a while."""
    cause = host.status("vm")["leases"][0].get("waits_for", "")
    return cause.endswith((f"queued for {device.path}", f"in flight to {device.path}"))


@pytest.mark.parametrize("way", WAYS)
def test_a_plain_release_keeps_its_lease_until_its_write_has_ended(
        hosts, image, python, way):  # noqa: F811
    program, _ = start(python, hosts[0], image, way)
    eventually(lambda: state(hosts[0]) != "held")
    assert_held_until_written(hosts[1], image)
    assert program.stdout.readline() == "done\n"


@pytest.mark.parametrize("way", ["aio", "ring", "thread"])
def test_an_aborted_release_waits_for_the_requests_of_a_program_that_runs_on(
        hosts, image, python, way):  # noqa: F811
    program, _ = start(python, hosts[0], image, way, then="lease.release(aborted=True)")
    eventually(lambda: state(hosts[0]) != "held")
    eventually(lambda: waits_for_requests(hosts[0], image))
    assert not hosts[1].gets("vm", wait=2)  # A drain takes so long anyway.
    assert_held_until_written(hosts[1], image)
    assert program.stdout.readline() == "done\n"


@pytest.mark.parametrize("way", ["aio", "ring", "ring, own node"])
def test_a_resumed_release_waits_for_the_requests_of_a_program_that_runs_on(
        hosts, image, python, way):  # noqa: F811
    own_node = f"sys.argv[1] = {str(image.make_node())!r}; "
    write = own_node + RING if way == "ring, own node" else WAYS[way]
    program = python(hosts[0], PROGRAM.format(write=write, then="pass"), image.path)
    program.stdout.readline()
    eventually(lambda: state(hosts[0]) != "held")
    crash_and_resume(hosts[0])
    eventually(lambda: waits_for_requests(hosts[0], image))
    assert not hosts[1].gets("vm", wait=2)  # A drain takes so long anyway.
    assert_held_until_written(hosts[1], image)
    assert program.stdout.readline() == "done\n"


@pytest.mark.parametrize("way, meanwhile", [
    ("closed", "nothing"), ("closed", "restarts"), ("aio", "restarts"), ("ring", "restarts")])
def test_an_offer_is_made_only_once_its_write_has_ended(
        hosts, image, python, way, meanwhile):  # noqa: F811
    alpha, beta = hosts
    program, generation = start(python, alpha, image, way,
                                then='lease.offer(); print("offered", flush=True); '
                                     'sys.__stdin__.read()')
    eventually(lambda: state(alpha) != "held")
    assert image.path in alpha.status("vm")["leases"][0]["waits_for"]
    if meanwhile == "restarts":
        assert alpha.tenure("restart").returncode == 0
        crash_and_resume(alpha)
    taker = beta.start_tenure("run", "vm", "--take", generation, "--wait", str(PATIENCE), "--",
                              "test", "-e", image.folder / "landed")
    assert not beta.gets("vm", wait=1) and taker.poll() is None
    image.resume()
    assert taker.wait(PATIENCE) == 0
    assert program.stdout.readline() == "offered\n"


GIVES_UP_ITS_OFFER = """
import threading
lease = client.acquire("vm")
with open(sys.argv[1], "r+b") as file:
    file.write(b"x")
stop = tenure.Canceller()
threading.Timer(1, stop.cancel).start()
try:
    client.offer(["vm"], canceller=stop)
except tenure.Cancelled:
    print("cancelled", flush=True)
client.close_offers(["vm"])
print("closed", flush=True)
sys.stdin.read()
"""


def test_an_offer_that_is_closed_before_it_is_made_becomes_a_release(
        hosts, image, python):  # noqa: F811
    program = python(hosts[0], GIVES_UP_ITS_OFFER, image.path)
    assert program.stdout.readline() == "cancelled\n"
    assert_held_until_written(hosts[1], image)
    assert program.stdout.readline() == "closed\n"


def test_no_offer_follows_a_write_that_failed_in_the_cache(hosts, image, python):  # noqa: F811
    (image.folder / "fail").touch()
    image.resume()
    then = "try: lease.offer()\n    except tenure.Unavailable as error: print(error, flush=True)"
    program, _ = start(python, hosts[0], image, "closed", then)
    assert "has failed, and may yet land" in program.stdout.readline()
    assert hosts[1].gets("vm", wait=PATIENCE)


@pytest.mark.parametrize("restart", [reload, crash_and_resume])
def test_an_offer_that_failed_says_so_after_a_restart(
        cluster, hosts, image, python, restart):  # noqa: F811
    """The answer waits for the drain, which a stalled array holds up."""
    (image.folder / "fail").touch()
    image.resume()
    array = cluster.servers[cluster.disks[0]]
    then = ("sys.__stdin__.readline()\n    try: lease.offer(); print('offered')\n"
            "    except tenure.Unavailable as error: print(error)")
    program, _ = start(python, hosts[0], image, "open", then)
    array.send_signal(signal.SIGSTOP)
    try:
        print(file=program.stdin, flush=True)
        eventually(lambda: state(hosts[0]) == "draining")
        restart(hosts[0])
    finally:
        array.send_signal(signal.SIGCONT)
    assert "page cache may have failed" in program.stdout.readline()


OWN_NODE = [sys.executable, "-Ic", """
import os, sys
device = os.open(sys.argv[1], os.O_WRONLY)
os.write(device, b"x")
"""]


@pytest.mark.parametrize("hidden", ["", 'exec "$@" "$NODE"', '"$@" "$NODE"; true', "killed"],
                         ids=["named", "exec", "fork", "killed"])
def test_a_write_through_a_node_outside_dev_counts(hosts, image, hidden):  # noqa: F811
    node = image.make_node()
    if not hidden:
        command = [*OWN_NODE, node]
    else:
        script = '"$@" "$NODE"; kill -9 $PPID' if hidden == "killed" else hidden
        command = ["sh", "-c", f"NODE=$0/node; {script}", node.parent, *OWN_NODE]
    hosts[0].start_tenure("run", "vm", "--", *command)
    eventually(image.asked)
    assert not hosts[1].gets("vm", wait=2)  # A drain takes so long anyway.
    assert_held_until_written(hosts[1], image)
