"""A daemon that is killed or upgraded carries on with its leases, or its host is fenced."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time

import pytest

from lab import at, replay, replay_generated
from small_cluster import (PATIENCE, WRONG_RELEASE_SHOWS, Host, RawClient, descriptors, eventually,
                           running)
from test_holders import ESCAPE, assert_held_until_killed, start_raw_client


def resumptions(host):
    return (host.folder / "events").read_text().count('"resumed"')


def kill_daemon(host):
    host.daemon.kill()
    host.daemon.wait()


def resume(host, *arguments, **options):
    before = resumptions(host)
    host.start_daemon(*arguments, **options)
    eventually(lambda: resumptions(host) > before)


def crash_and_resume(host):
    kill_daemon(host)
    resume(host)


def holders(host, count=None):
    """Each lease's host ID, epoch and generation. With `count`, once the host lists that many."""
    def complete():
        status = host.status()
        return not status.get("problem") and count in (None, len(status["leases"])) and status

    return {lease["name"]: lease["holder"] for lease in eventually(complete)["leases"]}


def notebook_of(host):
    [notebook] = [fd for fd, target in descriptors(host.feeder.pid).items()
                  if "tenure-notebook" in target]
    return notebook


class TokenClient(RawClient):
    """Says who it is, as the library does, and which requests it is sending again."""

    def __init__(self, host, token=7, resent=0, holds=False):
        super().__init__(host.socket, version=None)
        self.send("hello", 1, token, 0, resent, holds)


@pytest.fixture
def installed(cluster):
    """A host whose daemon runs from a copy that the test may replace, and another host."""
    cluster.format()
    [other] = cluster.join("beta")
    host = Host(cluster, "alpha")
    host.program = host.folder / "tenured"
    shutil.copy(cluster.bin_dir / "tenured", host.program)
    host.settings = host.folder / "tenure.toml"
    host.settings.write_text(f"disks = {json.dumps(cluster.disks)}\n")
    with open(host.folder / "log", "a") as log:
        host.daemon = cluster.start(
            host.program, "--config", host.settings, "--socket", host.socket, "--watchdog",
            host.folder / "watchdog", "--name", "alpha", "--events", host.folder / "events",
            stderr=log)
    eventually(lambda: host.event("voting"))
    return host, other


def install(host, source):
    host.program.unlink()
    shutil.copy(source, host.program)


@pytest.mark.quiet
def test_a_killed_daemon_resumes_and_its_client_releases(hosts):
    host, other = hosts
    holder = host.hold("vm")
    before = holders(host, 1)
    crash_and_resume(host)

    assert not other.gets("vm") and not host.gets("vm")
    assert holders(other) == before
    assert holder.communicate(timeout=PATIENCE) == ("", "") and holder.returncode == 0
    assert other.gets("vm")
    assert host.tenure("leave").returncode == 0
    assert host.daemon.wait(PATIENCE) == 0 and host.device_state.read_text() == "inactive\n"


@pytest.mark.quiet
@pytest.mark.parametrize("fault, cause", [
    ("other program", "could not take over"),
    ("no program", "cannot run"),
    ("bad settings", "tenure.toml"),
    ("other disks", "cluster"),
    ("no feeder socket", "cannot connect"),
])
def test_a_restart_that_would_not_resume_is_refused(cluster, installed, fault, cause):
    host, other = installed
    holder = host.hold("vm")
    if fault == "other program":
        install(host, "/bin/true")
    elif fault == "no program":
        host.program.unlink()
    elif fault == "bad settings":
        host.settings.write_text("disks = [\n")
    elif fault == "other disks":
        disks = [cluster.add_disk(f"other{number}") for number in range(3)]
        cluster.format(disks=disks)
        host.settings.write_text(f"disks = {json.dumps(disks)}\n")
    else:
        (host.folder / "watchdog").unlink()

    done = host.tenure("restart")
    assert done.returncode == 69 and cause in done.stderr
    assert resumptions(host) == 0 and not other.gets("vm")
    assert holder.communicate(timeout=PATIENCE) == ("", "")
    assert other.gets("vm")


@pytest.mark.quiet
def test_a_restart_goes_ahead_with_one_disk_down_and_can_change_its_address(cluster, installed):
    host, other = installed
    holder = host.hold("vm")
    cluster.stop_disk(2)
    done = host.tenure("restart")
    assert done.returncode == 0, done.stderr
    disks = [*cluster.disks[:2], cluster.add_disk("elsewhere")]
    host.settings.write_text(f"disks = {json.dumps(disks)}\n")

    done = host.tenure("restart")
    assert done.returncode == 0, done.stderr
    assert [disk["address"] for disk in host.status()["disks"]] == disks
    assert not other.gets("vm")
    assert holder.communicate(timeout=PATIENCE) == ("", "")
    assert other.gets("vm")


def test_new_clients_are_served_throughout_restarts_on_direct_disks(cluster):
    disks = [str(cluster.folder / f"file{number}") for number in range(3)]
    for disk in disks:
        with open(disk, "wb") as file:
            file.truncate(256 << 20)
    cluster.format(disks=disks)
    host = Host(cluster, "alpha")
    host.start_daemon(disks=disks)
    eventually(lambda: host.event("voting"))
    # A restart is refused while the machine's own disk is slow.
    script = 'for _ in 1 2 3 4 5 6 7 8; do "$0" restart || test $? = 69; done'
    restarts = cluster.start("sh", "-ec", script, cluster.bin_dir / "tenure", env=host.environment)
    while restarts.poll() is None:
        assert host.gets("vm", wait=PATIENCE)
    assert restarts.returncode == 0 and resumptions(host) > 0


def test_a_holder_that_died_meanwhile_is_drained_for_and_released(hosts):
    host, other = hosts
    holder = host.hold("vm")
    kill_daemon(host)
    holder.kill()
    os.kill(holder.command, signal.SIGKILL)
    holder.wait()
    started = time.monotonic()
    resume(host)

    assert other.gets("vm", wait=PATIENCE)
    assert time.monotonic() - started > 2


@pytest.mark.quiet
def test_a_release_that_was_made_meanwhile_is_carried_out(hosts):
    host, other = hosts
    holder = host.hold("vm")
    kill_daemon(host)
    holder.stdin.close()
    eventually(lambda: not running(holder.command))
    resume(host)

    assert holder.wait(PATIENCE) == 0 and holder.stderr.read() == ""
    assert other.gets("vm")


@pytest.mark.quiet
def test_a_command_that_wrote_and_ended_meanwhile_waits_for_the_next_daemon(hosts):
    """A command that has had children counts as having written."""
    host, other = hosts
    run = host.start_tenure("run", "vm", "--", "sh", "-c", "echo; cat; true")
    run.stdout.readline()
    kill_daemon(host)
    run.stdin.close()
    assert "waiting for this host's writes" in run.stderr.readline()
    resume(host)

    assert run.wait(PATIENCE) == 0 and run.stderr.read() == ""
    assert other.gets("vm")


def test_an_escaped_descendant_keeps_the_lease_across_restarts(cluster, hosts):
    host, other = hosts
    run = host.start_tenure("run", "vm", "--", *ESCAPE)
    escaped = cluster.adopt(run.stdout.readline())
    assert "left running" in run.stderr.readline()
    crash_and_resume(host)
    run.kill()
    run.wait()
    crash_and_resume(host)
    assert_held_until_killed(other, escaped)


def test_a_stranger_with_the_old_socket_keeps_the_lease(hosts):
    host, other = hosts
    with socket.create_server(str(host.folder / "post"), family=socket.AF_UNIX) as post:
        holder, _ = start_raw_client(host, f"""
client = RawClient(sys.argv[1], version=None)
client.send('hello', 1, 0, os.fstat(client.socket.fileno()).st_ino)
client.acquire('vm')
post = socket.socket(socket.AF_UNIX)
post.connect({str(host.folder / 'post')!r})
socket.send_fds(post, [b'x'], [client.socket.fileno()])
print()""")
        with post.accept()[0] as letter:
            [passed] = socket.recv_fds(letter, 1, 1)[1]
    crash_and_resume(host)
    holder.kill()

    assert not other.gets("vm", wait=WRONG_RELEASE_SHOWS)
    os.close(passed)
    assert other.gets("vm", wait=PATIENCE)


def test_adopted_holders_are_killed_at_the_expiry_though_no_disk_answers(cluster):
    cluster.format("--renew", "1", "--fence", "20")
    [host] = cluster.join("alpha")
    run = host.start_tenure("run", "vm", "--", *ESCAPE)
    escaped = cluster.adopt(run.stdout.readline())
    kill_daemon(host)
    for disk in range(3):
        cluster.stop_disk(disk)
    host.start_daemon()

    assert run.wait(PATIENCE) == -signal.SIGKILL
    eventually(lambda: not running(escaped))
    assert resumptions(host) == 0 and host.device_state.read_text() == "active\n"


def test_a_waiter_goes_on_waiting(hosts):
    host, other = hosts
    holder = other.hold("vm")
    waiter = host.start_tenure("run", "vm", "--wait", "forever", "--", "echo", "ran")
    assert "waiting" in waiter.stderr.readline()
    crash_and_resume(host)
    holder.communicate(timeout=PATIENCE)
    assert waiter.communicate(timeout=PATIENCE)[0] == "ran\n" and waiter.returncode == 0


def test_a_grant_is_kept_though_no_write_followed_it(hosts):
    host, other = hosts
    # A second reader changes nothing on the disks once it has won.
    first, second = TokenClient(host, token=1), TokenClient(host, token=2)
    for reader in first, second:
        reader.send("acquire", 1, [["base", None, 0, True]], 0)
        assert reader.receive()[3][0][2] is None
    crash_and_resume(host)

    first = TokenClient(host, token=1, resent=1, holds=True)
    first.send("release", 2, ["base"], True)
    assert first.receive() == ["done", 2, None]
    assert not other.gets("base", wait=WRONG_RELEASE_SHOWS)


def test_a_grant_that_was_never_heard_is_sent_again_or_given_up(hosts):
    host, other = hosts
    client = TokenClient(host)
    client.ask(1, ["heard", "unheard"])
    client.ask(2, ["abandoned"])
    decisions = []
    while len(decisions) < 3:
        decisions += client.receive()[3]
    before = holders(host, 3)
    crash_and_resume(host)

    client = TokenClient(host, resent=2, holds=True)
    client.send("acquire", 1, [["heard", None], ["unheard", None]], 0, False, [0])
    client.send("abandon", [], 2, [])
    assert client.receive()[3] == [[1, before["unheard"]["generation"], None]]
    assert other.gets("abandoned", wait=PATIENCE)
    assert not other.gets("heard") and not other.gets("unheard")


def test_a_release_that_is_sent_again_spares_a_later_grant(hosts):
    host, other = hosts
    client = TokenClient(host)
    client.acquire("vm")
    client.ask(2, ["vm"], wait=PATIENCE)
    client.send("release", 3, ["vm"], True)
    assert {client.receive()[0], client.receive()[0]} == {"done", "decisions"}
    crash_and_resume(host)

    client = TokenClient(host, resent=3, holds=True)
    client.send("release", 3, ["vm"], True)
    assert client.receive() == ["done", 3, None]
    assert not other.gets("vm")
    client.send("release", 4, ["vm"], True)
    assert client.receive() == ["done", 4, None]
    assert other.gets("vm")


def test_a_restart_is_refused_once_the_feeder_has_died(cluster, hosts):
    host, other = hosts
    holder = host.hold("vm")
    host.feeder.kill()
    host.feeder.wait()
    feeder = cluster.start(*host.feeder.args, stdout=subprocess.PIPE)
    assert feeder.stdout.readline() == "ready\n"

    done = host.tenure("restart")
    assert done.returncode == 69 and "tenure-watchdog has died" in done.stderr
    assert running(holder.command) and not other.gets("vm")


def test_a_daemon_that_could_not_take_over_does_not_call_a_release_done(cluster, hosts):
    host, other = hosts
    holder = TokenClient(host)
    holder.acquire("vm")
    kill_daemon(host)
    host.feeder.kill()
    host.feeder.wait()
    feeder = cluster.start(*host.feeder.args, stdout=subprocess.PIPE)
    assert feeder.stdout.readline() == "ready\n"
    # With no disks it never tries to arm, and so does not exit.
    host.start_daemon(disks=[f"nbd+unix:///?socket={host.folder}/gone{n}" for n in range(3)])
    eventually(lambda: (host.folder / "events").read_text().count('"listening"') == 2)

    client = TokenClient(host, resent=2)
    # One that is sent again, and then the first releases of a lease and of an offer.
    for request in ([2, ["vm"], True], [3, ["vm"], True], [4, [], True, ["vm"]]):
        client.send("release", *request)
        kind, _, error = client.receive()
        assert kind == "done" and "did not take over" in error[1]
    assert not other.gets("vm")


def test_only_its_own_client_takes_a_session_over(hosts):
    host, other = hosts
    holder = TokenClient(host)
    holder.acquire("vm")
    crash_and_resume(host)

    assert TokenClient(host, token=8, holds=True).receive()[0] == "goodbye"
    stranger = TokenClient(host, token=0)
    stranger.send("release", 1, ["vm"], True)
    assert "does not hold" in str(stranger.receive())
    assert not other.gets("vm")


def test_an_offer_stays_open_until_it_is_taken_or_its_client_ends(hosts):
    host, other = hosts
    giver, generation = start_raw_client(host, """
generation = client.acquire('moves'); client.acquire('stays')
client.send('offer', 2, ['moves', 'stays']); client.receive(); print(generation)""")
    crash_and_resume(host)

    assert not other.gets("moves") and not other.gets("stays")
    receiver = RawClient(other.socket)
    receiver.send("acquire", 1, [["moves", None, int(generation)]], PATIENCE * 10**6)
    assert receiver.receive()[3][0][1] > int(generation)
    giver.kill()
    assert other.gets("stays", wait=PATIENCE)


@pytest.mark.quiet
def test_a_second_daemon_cannot_take_over_from_one_that_is_only_frozen(hosts):
    host, other = hosts
    holder = host.hold("vm")
    first = host.daemon
    first.send_signal(signal.SIGSTOP)
    for file in host.folder.glob("clients*"):
        file.unlink()

    assert host.start_daemon().wait(PATIENCE) == 1
    assert "still running" in host.log()
    first.send_signal(signal.SIGCONT)
    assert not other.gets("vm")
    assert holder.communicate(timeout=PATIENCE) == ("", "")


def test_a_closed_connection_does_not_pass_the_incarnation_on(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    deadline = round((time.clock_gettime(time.CLOCK_MONOTONIC_RAW) + 3000) * 1e6)
    with socket.socket(socket.AF_UNIX) as feeder, open(__file__) as notebook:
        feeder.connect(str(host.folder / "watchdog"))
        socket.send_fds(feeder, [b"arm %d 3000000000 3 11 10000000\n" % deadline],
                        [notebook.fileno()])
        assert feeder.recv(99) == b"ok 3000000\n"

    assert host.start_daemon().wait(PATIENCE) == 1
    assert f"process {os.getpid()}, which armed the watchdog, has not ended" in host.log()


def test_the_notebook_cannot_be_truncated_and_damage_fences(hosts):
    host, other = hosts
    holder = host.hold("vm")
    kill_daemon(host)
    with open(notebook_of(host), "r+b") as notebook:
        with pytest.raises(PermissionError):
            notebook.truncate(0)
        damaged = notebook.read().replace(b"vm", b"wm")
        notebook.seek(0)
        notebook.write(damaged)

    assert host.start_daemon().wait(PATIENCE) == 1
    assert "notebook is damaged" in host.log()
    assert running(holder.command) and not other.gets("vm")
    assert host.device_state.read_text() == "active\n"


@pytest.mark.quiet
def test_a_successor_with_another_number_of_disks_changes_nothing(cluster, hosts):
    host, other = hosts
    holder = host.hold("vm")
    kill_daemon(host)
    assert host.start_daemon(disks=cluster.disks[:1]).wait(PATIENCE) == 1
    assert "had 3 disks" in host.log()
    resume(host)
    assert not other.gets("vm")
    assert holder.communicate(timeout=PATIENCE) == ("", "")


def test_a_feeder_that_is_told_to_stop_still_sees_a_restart_through(hosts):
    host, other = hosts
    holder = host.hold("vm")
    host.feeder.terminate()
    crash_and_resume(host)
    assert not other.gets("vm")
    holder.communicate(timeout=PATIENCE)
    assert host.tenure("leave").returncode == 0
    assert host.feeder.wait(PATIENCE) == 0


@pytest.mark.quiet
def test_a_rolling_restart_under_churn_resets_nobody_and_loses_no_lease(bin_dir, tmp_path):
    run = replay_generated(bin_dir, tmp_path, "restart", "--hosts", 4, "--timers", "fast",
                           "--length", 4, "--rate", 50)
    restarts = run.report["restarts"]
    assert run.report["resets"] == [] and restarts["count"] == 4
    assert 0 < restarts["p50"] < run.report["cluster"]["fence"]
    assert restarts["leases_held"] > 0 and restarts["leases_lost"] == 0


@pytest.mark.quiet
def test_daemons_killed_at_random_instants_leave_no_lease_stuck(bin_dir, tmp_path):
    dice = random.Random(1)
    names = [f"vm-{number}" for number in range(6)]
    events = [at(0, "acquire", hosts=[0], leases=["kept"], wait=60, write_every=0.1)]
    for _ in range(500):
        events.append(at(dice.uniform(0, 10), "acquire", hosts=[dice.randrange(3)], wait=3,
                         leases=dice.sample(names, 2), together=dice.random() < 0.3, hold=0.005))
    # Just after a request, and then again as the successor starts.
    for request in dice.sample(events[1:], 12):
        first = request["at"] + dice.uniform(0, 0.004)
        events += [at(time, "kill_daemon", hosts=request["hosts"], for_=0.001)
                   for time in (first, first + dice.uniform(0.005, 0.03))]
    events.append(at(16, "acquire", hosts=[2], leases=names, wait=60, tag="last"))
    run = replay(bin_dir, tmp_path, *sorted(events, key=lambda event: event["at"]),
                 hosts=3, duration=45, timers={"renew": 1, "fence": 60})

    assert run.report["resets"] == [] and run.report["restarts"]["leases_lost"] == 0
    assert len(run.history.all("joined")) == 3
    assert [result.outcome for result in run.tagged("last")] == ["granted"] * len(names)
