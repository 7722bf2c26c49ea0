"""A lost guest leaves the list only when its starter says that it runs."""

import copy
import fcntl
import os
import select
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import msgpack
import pytest
from libvirtd_files import Guard, Libvirtd, LostClient, definitions_at, guest_lease
from small_cluster import PATIENCE, Host, eventually, running
from test_libvirt_library import library_path  # noqa: F401
from test_lost import PAST_A_START, finish, lose, lost
from test_restart import crash_and_resume
from test_users import ALICE, needs_root

# flake8: noqa: F811

# Only its first try starts the guest, which runs until the file `runs` goes. The command succeeds
# when the file `up` comes.
START = """#!/bin/sh
cd "$(dirname "$0")"
mkdir tried || exit 1
echo $$ >starter
until [ -e go ] || ! [ -e "$0" ]; do sleep 0.05; done
"$1" run "$TENURE_LEASE" -- sh -c 'echo $$ >guest; touch runs
                                   while [ -e runs ]; do sleep 0.05; done; exit 1' &
echo $! >pid
until [ -e up ] || ! [ -e "$0" ]; do sleep 0.05; done
"""


class Start:
    """tenure-ha has rescued a guest, and begun its start command."""

    def __init__(self, cluster, folder, lease="vm", script=START):
        self.folder = folder
        self.host = lose(cluster, folder, lease)
        (folder / "start").write_text(script)
        (folder / "start").chmod(0o755)
        (folder / "ha.toml").write_text(
            f'[ha]\nstart = ["{folder}/start", "{cluster.bin_dir}/tenure"]\n')
        with open(folder / "log", "w") as log:
            self.service = cluster.start(cluster.bin_dir / "tenure-ha", "--config",
                                         folder / "ha.toml", env=self.host.environment, stderr=log)
        eventually((folder / "tried").exists)

    def launch(self):
        (self.folder / "go").touch()
        eventually((self.folder / "runs").exists)
        pid = self.folder / "pid"
        self.host.cluster.adopt(eventually(lambda: pid.exists() and pid.read_text()))

    def crash(self):
        (self.folder / "runs").unlink()
        self.await_end("guest")

    def succeed(self):
        (self.folder / "up").touch()
        self.await_end("starter")

    def await_end(self, process):
        """Returns once its parent has seen that."""
        pid = int((self.folder / process).read_text())
        eventually(lambda: not os.path.exists(f"/proc/{pid}"))

    def is_lost(self):
        return lost(self.host).get("vm", {}).get("definition") == "ready"


@pytest.fixture
def start(cluster, tmp_path):
    return Start(cluster, tmp_path)


@pytest.mark.parametrize("end", ["the guest", "the service"])
def test_a_slow_start_that_ends_has_failed(start, end):
    start.launch()
    time.sleep(PAST_A_START)
    start.crash() if end == "the guest" else start.service.terminate()
    eventually(start.is_lost)


def test_a_guest_that_ends_while_the_daemon_is_away_has_failed_to_start(start):
    start.launch()
    start.host.daemon.kill()
    start.host.daemon.wait()
    start.crash()
    (start.folder / "up").touch()
    start.host.start_daemon()
    log = start.folder / "log"
    eventually(lambda: "failed to start" in log.read_text() or "started " in log.read_text())
    assert "started " not in log.read_text()
    start.service.terminate()
    eventually(start.is_lost)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["crash", "pause"])
def test_one_that_is_stopped_then_after_its_start_succeeded_stays_so(start, fault):
    start.launch()
    start.host.daemon.send_signal(fault)
    start.succeed()
    start.crash()
    if fault == signal.SIGKILL:
        start.host.daemon.wait()
        start.host.start_daemon()
    else:
        start.host.daemon.send_signal(signal.SIGCONT)
    log = start.folder / "log"
    eventually(lambda: "failed to start" in log.read_text() or "started " in log.read_text())
    assert "failed to start" not in log.read_text()
    eventually(lambda: start.host.status("vm")["leases"][0]["state"] == "free")
    assert not lost(start.host)


def test_so_does_one_whose_holder_is_killed(start):
    start.launch()
    start.host.daemon.kill()
    start.host.daemon.wait()
    start.succeed()
    os.kill(int((start.folder / "pid").read_text()), signal.SIGKILL)
    (start.folder / "runs").unlink()
    eventually(lambda: not running(int((start.folder / "guest").read_text())))
    start.host.start_daemon()
    log = start.folder / "log"
    eventually(lambda: "failed to start" in log.read_text() or "started " in log.read_text())
    assert "failed to start" not in log.read_text()
    eventually(lambda: start.host.status("vm")["leases"][0]["state"] == "free")
    assert not lost(start.host)


@pytest.mark.parametrize("succeeds_first", [True, False], ids=["stopped", "failed"])
def test_the_same_goes_for_a_librarys_holder(cluster, tmp_path, python, succeeds_first):
    start = Start(cluster, tmp_path, script=START.replace("[ -e go ]", "[ -e up ] && exit"))
    holder = python(start.host, """
        lease = client.acquire("vm", wait=30)
        print()
        input()
        lease.release()
        """)
    assert holder.stdout.readline()
    start.host.daemon.kill()
    start.host.daemon.wait()
    if succeeds_first:
        start.succeed()
    print(file=holder.stdin, flush=True)
    with open(f"{start.host.socket}.rescues", "a") as marks:
        fcntl.lockf(marks, fcntl.LOCK_EX)  # It waits until the release has begun.
    start.succeed()
    start.host.start_daemon()
    log = start.folder / "log"
    eventually(lambda: "failed to start" in log.read_text() or "started " in log.read_text())
    assert ("started " in log.read_text()) == succeeds_first
    start.service.terminate()
    eventually(lambda: start.host.status("vm")["leases"][0]["state"] == "free"
               and start.is_lost() != succeeds_first)


def test_a_start_by_hand_keeps_the_old_definition_until_it_has_saved_its_own(cluster, tmp_path):
    """It is stopped as it waits behind a reader, so it never hears of its grant."""
    host = lose(cluster, tmp_path, "vm")
    reader = host.hold("--shared", "vm", "--wait", "30")
    run = host.start_tenure("run", "vm", "--wait", "600", "--definition", tmp_path / "old", "--",
                            "true")
    assert "waiting" in run.stderr.readline()
    eventually(lambda: "tenure_leases_waiting 1" in host.tenure("metrics").stdout)
    run.send_signal(signal.SIGSTOP)
    reader.terminate()
    eventually(lambda: host.status("vm")["leases"][0]["state"] == "held")
    run.kill()
    eventually(lambda: host.status("vm")["leases"][0]["state"] == "free")
    assert lost(host).get("vm", {}).get("definition") == "ready"


@needs_root
def test_a_user_who_may_not_define_a_guest_leaves_it_lost(cluster, tmp_path):
    host = lose(cluster, tmp_path, "vm")
    done = subprocess.run(["setpriv", "--reuid", str(ALICE), "--inh-caps", "+dac_override",
                           "--ambient-caps", "+dac_override", cluster.bin_dir / "tenure", "run",
                           "vm", "--wait", "30", "--definition", tmp_path / "old", "--", "true"],
                          env=host.environment, capture_output=True, text=True)
    assert done.returncode == 2 and "only root" in done.stderr
    assert lost(host)["vm"]["definition"] == "ready"


def test_a_command_takes_its_rescue_only_once_it_has_its_other_leases(cluster, python, tmp_path):
    host = lose(cluster, tmp_path, "vm")
    host.hold("image", "--wait", "30")
    rescuer = python(host, """
        print(client.rescue(client.lost()[0], wait=30))
        input()
        client.give_back("vm")
        """)
    rescue = {"TENURE_LEASE": "vm", "TENURE_RESCUE": rescuer.stdout.readline().strip()}
    done = cluster.tenure("run", "vm", "image", "--", "true", env={**host.environment, **rescue})
    assert done.returncode == 75 and not lost(host)
    print(file=rescuer.stdin, flush=True)
    finish(rescuer)
    assert lost(host)["vm"]["definition"] == "ready"


def test_the_rescue_of_a_service_that_hangs_is_given_back(start):
    start.service.send_signal(signal.SIGSTOP)
    assert not start.is_lost()
    time.sleep(25)  # It has 30 s.
    eventually(start.is_lost)


@pytest.mark.parametrize("crash", [False, True], ids=["reload", "crash"])
def test_a_restart_keeps_a_rescue_while_its_rescuer_lives(cluster, python, tmp_path, crash):
    host = lose(cluster, tmp_path, "taken", "untaken")
    rescuer = python(host, """
        for lease in client.lost():
            print(client.rescue(lease, wait=30))
        sys.stdin.read()
        """)
    generation, _ = (rescuer.stdout.readline().strip() for _ in range(2))
    crash_and_resume(host) if crash else host.tenure("restart").check_returncode()
    rescue = {"TENURE_LEASE": "taken", "TENURE_RESCUE": generation}
    done = cluster.tenure("run", "taken", "--wait", "30", "--", "printenv", "TENURE_GENERATION",
                          env={**host.environment, **rescue})
    assert done.stdout.strip() == generation, done.stderr
    assert "untaken" not in lost(host)
    rescuer.kill()
    eventually(lambda: "untaken" in lost(host))


def test_a_rescue_that_is_named_for_its_image_is_taken_at_once(cluster, python, tmp_path):
    (image := tmp_path / "vm.img").touch()
    (config := tmp_path / "tenure.toml").write_text(f'[image_names]\n"{tmp_path}" = "pool"\n')
    cluster.format("--renew", "1", "--fence", "10")
    dead, host = Host(cluster, "alpha"), Host(cluster, "beta")
    for each in dead, host:
        each.start_daemon("--config", config)
    assert host.gets("any", wait=PATIENCE)
    dead.hold(image, "--definition", config, "--wait", "30")
    dead.daemon.kill()
    assert host.start_tenure("lost", "--watch").stdout.readline()
    rescuer = python(host, "print(client.rescue(client.lost()[0], wait=30)); input()")
    rescue = {"TENURE_LEASE": str(image), "TENURE_RESCUE": rescuer.stdout.readline().strip()}
    guest = cluster.start(cluster.bin_dir / "tenure", "run", image, "--wait", "600", "--",
                          "printenv", "TENURE_GENERATION", env={**host.environment, **rescue},
                          stdout=subprocess.PIPE)
    assert int(guest.communicate(timeout=PATIENCE)[0]) > int(rescue["TENURE_RESCUE"])
    # Only the end of that very rescue lists it so.
    again = eventually(lambda: lost(host).get(str(image)))
    assert (again["generation"], again["tries"]) == (int(rescue["TENURE_RESCUE"]), 1)


def test_a_start_by_libvirt_counts_only_from_its_hook(cluster, tmp_path, library_path):
    host = lose(cluster, tmp_path, guest_lease("vm"))
    libvirtd = Libvirtd(host, library_path)
    failing = libvirtd.launch("vm")
    assert failing.outcome == "started" and not lost(host)
    failing.process.kill()
    assert eventually(lambda: lost(host))[guest_lease("vm")]["definition"] == "ready"

    running = libvirtd.start("vm")
    assert libvirtd.hook("vm", "started").returncode == 0
    assert "ready" not in definitions_at(host.socket).values()
    running.process.kill()
    eventually(lambda: host.status(guest_lease("vm"))["leases"][0]["state"] == "free")
    assert not lost(host)


def test_a_rescue_outlasts_a_helper_that_takes_it_before_qemu(cluster, tmp_path, library_path):
    host = Start(cluster, tmp_path, guest_lease("vm")).host
    libvirtd = Libvirtd(host, library_path)
    generations = set()
    for _ in "helper", "QEMU":
        process = libvirtd.start("vm").process
        generations.add(host.status(guest_lease("vm"))["leases"][0]["holder"]["generation"])
        process.kill()
        process.wait()
    assert len(generations) == 1


def test_an_old_copy_of_a_guest_has_no_say_over_its_rescue(cluster, python, tmp_path, library_path):
    host = lose(cluster, tmp_path, guest_lease("vm"))
    libvirtd = Libvirtd(host, library_path)
    libvirtd.configure(locking=False)  # So it has no lease, as if that had moved on.
    libvirtd.start("vm").save("paused")
    libvirtd.configure()
    rescuer = python(host, "print(client.rescue(client.lost()[0], wait=30)); input()")
    assert rescuer.stdout.readline()
    assert libvirtd.hook("vm", "started").returncode == 0
    assert Guard(host, "change", "vm", xml="disks ").refusal is None
    assert libvirtd.hook("vm", "stopped").returncode == 0
    rescuer.kill()
    assert eventually(lambda: lost(host))[guest_lease("vm")]["definition"] == "ready"


@pytest.mark.parametrize("kind", ["overlay", "revert", "forget"])
def test_a_lost_guests_snapshots_stay_as_they_are(cluster, tmp_path, library_path, kind):
    host = lose(cluster, tmp_path, guest_lease("vm"))
    Libvirtd(host, library_path).define("vm")
    assert "was lost" in (Guard(host, kind, "vm", xml="<domainsnapshot/>").refusal or "")
    assert host.tenure("lost", "--forget", guest_lease("vm")).returncode == 0
    assert Guard(host, kind, "vm", xml="<domainsnapshot/>").refusal is None


def relay_one_client(listener, path, before_undefine):
    """Passes its traffic to and from the daemon at `path`, until it hangs up."""
    with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as daemon:
        daemon.connect(str(path))
        while True:
            if daemon in select.select([client, daemon], [], [])[0]:
                assert (replies := daemon.recv(1 << 16))
                client.sendall(replies)
            elif size := client.recv(4, socket.MSG_WAITALL):
                body = client.recv(int.from_bytes(size, "little"), socket.MSG_WAITALL)
                if (LostClient.REQUESTS[body[0]] == "lost"
                        and msgpack.unpackb(body[1:])[1] == LostClient.UNDEFINE):
                    before_undefine()
                daemon.sendall(size + body)
            else:
                return


def test_nor_over_one_that_is_won_just_as_it_ends(cluster, python, tmp_path, library_path):
    def rescue():
        rescuers.append(python(host, "print(client.rescue(client.lost()[0], wait=30)); input()"))
        assert rescuers[0].stdout.readline()

    host, rescuers = lose(cluster, tmp_path, guest_lease("vm")), []
    libvirtd = Libvirtd(host, library_path)
    libvirtd.configure(locking=False)
    libvirtd.start("vm").save("paused")
    libvirtd.configure()
    assert libvirtd.hook("vm", "started").returncode == 0
    relay = str(host.folder / "relay")
    libvirtd.host = copy.copy(host)
    libvirtd.host.environment = {**host.environment, "TENURE_SOCKET": relay}
    with ThreadPoolExecutor() as pool, socket.create_server(relay, family=socket.AF_UNIX) as server:
        server.settimeout(PATIENCE)
        hook = pool.submit(libvirtd.hook, "vm", "stopped")
        relay_one_client(server, host.socket, before_undefine=rescue)
    assert hook.result().returncode == 0
    [rescuer] = rescuers
    rescuer.kill()
    eventually(lambda: host.status(guest_lease("vm"))["leases"][0]["state"] == "free")
    if lost(host).get(guest_lease("vm"), {}).get("definition") != "ready":
        pytest.fail("nobody will start the guest")


def test_a_start_by_libvirt_waits_for_the_daemon_to_mark_it(cluster, tmp_path, library_path):
    host = lose(cluster, tmp_path, guest_lease("vm"))
    libvirtd = Libvirtd(host, library_path)
    libvirtd.start("vm")
    host.daemon.kill()
    host.daemon.wait()
    with ThreadPoolExecutor() as pool:
        hook = pool.submit(libvirtd.hook, "vm", "started")
        wait([hook], timeout=1)
        host.start_daemon()
    assert hook.result().returncode == 0
    assert "ready" not in definitions_at(host.socket).values()


def test_a_handover_on_one_host_passes_no_definition(cluster, python):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    giver = python(alpha, """
        lease = client.acquire("vm", wait=30)
        client.define("vm", tenure.Definition(tenure.Guest(), b"xml"))
        lease.offer()
        print(lease.generation)
        input()
        # This waits for a version of the will that has the taker's grant too.
        time.sleep(2)
        witness = client.acquire("witness")
        client.define("witness", tenure.Definition(tenure.Guest(), b"xml"))
        print()
        input()
        """)
    alpha.hold("vm", "--take", giver.stdout.readline().strip(), "--wait", "30")
    print(file=giver.stdin, flush=True)
    assert giver.stdout.readline()
    alpha.daemon.kill()
    assert beta.start_tenure("lost", "--watch").stdout.readline()
    assert lost(beta)["vm"]["definition"] == "none"


def test_a_guest_whose_host_dies_as_it_resumes_is_listed(cluster, python):
    for number in range(3):
        cluster.stop_disk(number)
        path = cluster.folder / f"disk{number}"
        cluster.export(path, "--filter=fua", "--filter=delay", "file", path, "fuamode=discard",
                       "delay-write=10ms")
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    finish(python(alpha, """
        witness, lease = (client.acquire(name, wait=30) for name in ("witness", "vm"))
        for name in "witness", "vm":
            client.define(name, tenure.Definition(tenure.Guest(), b"xml"))
        lease.offer()
        resumed = client.acquire("vm", presents=lease.generation, wait=30)
        os.kill(int(sys.argv[1]), signal.SIGKILL)
        os._exit(0)
        """, alpha.daemon.pid))
    assert beta.start_tenure("lost", "--watch").stdout.readline()
    assert lost(beta)["vm"]["definition"] == "ready"
