"""`tenure drain` and `tenure park`, and what labels and groups do to libvirt's guests."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from comeback_stories import await_definition, hosts_running, metadata
from hypervisors import MAP, disk, guest, own_lease
from lab import wait_until
from steps import await_holder, turns, with_automatic_leases

pytestmark = with_automatic_leases


def lab_name(host):
    return f"host-{host.number}"


def serve(site, *settings):
    """Runs tenure-ha on each host, with these lines under [ha]."""
    for host, own in zip(site.hosts, settings or ["", "", ""]):
        host.configure_tenure(f"{MAP}[ha]\ngive_up_after = 100\n{own}\n")
        host.start_ha()
        host.file("/").with_name(lab_name(host)).symlink_to(host.name)
    wait_until(lambda: json.loads(site.hosts[0].tenure("capacity", "--json").stdout)
               ["uncounted_hosts"] == [], "every host to say what room it has")


def run(host, name, attributes="", image=None):
    host.virsh("create", xml=guest(name, disk(image) if image else "", extra=metadata(attributes)))
    if "restart" not in attributes:
        await_definition(host, "ready", name)
    if image:
        image.await_writes(host)


def drain_words(host, *options):
    """Only the sockets of this story's hosts, and a port of its own for each."""
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    uri = f"qemu+unix:///system?socket={host.file('/').parent}/{{host}}/run/libvirt/libvirt-sock"
    return ["drain", "--json", "--at-once=1", "--to", uri, *options, "--", "--unsafe",
            "--migrateuri", f"tcp://127.0.0.1:{port}"]


def outcomes(output):
    """Each guest's last event, with its host or its reason."""
    print(output)
    lines = [json.loads(line) for line in output.splitlines()]
    return {line["name"]: (line["event"], line["reason"] or line["host_name"])
            for line in lines if "name" in line}


def listed(host):
    done = host.tenure("guests", "--json")
    return {each["name"]: each for each in json.loads(done.stdout or '{"guests": []}')["guests"]}


def where(site, name):
    return [host.name for host in hosts_running(name, site.hosts)]


def test_a_drain_keeps_labels_groups_and_room_and_leaves_its_guests_protected(either_site):
    site = either_site
    alpha, beta, gamma = site.hosts
    serve(site, "", 'memory = "64 MiB"',
          'memory = "128 MiB"\nreserve = "32 MiB"\nlabels = ["pool=gold"]')
    run(beta, "web-1", "apart='web'")
    run(alpha, "vm", "needs='pool=gold'", site.boot)
    run(alpha, "web-2", "apart='web'")
    run(alpha, "scratch", "restart='no' needs='pool=gold'")
    run(alpha, "plain")
    run(alpha, "gpu", "needs='gpu'")
    run(alpha, "resting")
    alpha.virsh("suspend", "resting")
    stays = {"gpu": ("failed", "no host has gpu"),
             "resting": ("failed", "it is paused: resume it or stop it")}
    hosts = {"vm": "host-2", "web-2": "host-2", "scratch": "host-2", "plain": "host-1"}

    dry = alpha.tenure(*drain_words(alpha, "--dry-run"))
    assert outcomes(dry.stdout) == stays | {name: ("planned", to) for name, to in hosts.items()}
    assert where(site, "vm") == ["alpha"]
    done = alpha.tenure(*drain_words(alpha))
    assert outcomes(done.stdout) == stays | {name: ("moved", to) for name, to in hosts.items()}
    assert done.returncode == 1
    assert "cordoned" in alpha.refusal("create", xml=guest("late", disk(site.data)))
    site.boot.await_writes(gamma)
    assert turns(site.boot) == ["alpha", "gamma"]
    assert ("vm" in gamma.virsh("list", "--persistent", "--name")) == gamma.defines
    assert "vm" not in alpha.virsh("list", "--all", "--name")

    assert alpha.tenure("uncordon", "host-0").returncode == 0
    site.lab.do("kill_host", hosts=[beta.number])
    wait_until(lambda: hosts_running("plain", [alpha, gamma]), "the guest that moved to come back")


def test_lost_guests_come_back_by_their_labels_and_groups(either_site):
    site = either_site
    alpha, beta, gamma = site.hosts
    serve(site, 'labels = ["gpu", "pool=gold"]', "", 'labels = ["pool=gold", "rack=r2"]')
    run(gamma, "web-0", "apart='web'")
    for number in 1, 2, 3:
        run(alpha, f"gold-{number}", "needs='rack=r2,pool=gold'")
    run(alpha, "web-1", "apart='web'")
    for number in 1, 2:
        run(alpha, f"db-{number}", "apart='db'")
    run(alpha, "gpu", "needs='gpu' priority='9'")
    site.lab.do("kill_host", hosts=[alpha.number])

    def running(host):
        return set(host.virsh("list", "--name").split())

    wait_until(lambda: len(running(beta) | running(gamma)) == 7, "the guests to come back", 120)
    assert running(beta) in ({"web-1", "db-1"}, {"web-1", "db-2"})
    assert listed(beta)["gpu"]["why"] == "no host has gpu"


def test_two_hosts_that_drain_at_once_do_not_overfill_a_third(either_site):
    site = either_site
    alpha, beta, gamma = site.hosts
    serve(site, 'memory = "64 MiB"', 'memory = "64 MiB"', 'memory = "96 MiB"')
    for host in alpha, beta:
        for number in 1, 2:
            run(host, f"{host.name}-{number}")
    drains = [host.spawn_tenure(*drain_words(host)) for host in (alpha, beta)]
    ends = [end for drain in drains for end in outcomes(drain.communicate()[0]).values()]
    assert sorted(ends) == [("failed", "no host has 32 MiB free")] + 3 * [("moved", "host-2")]
    assert len(gamma.virsh("list", "--name").split()) == 3


def signal_command(host, number):
    """Only the command and its virsh have this story's sockets among their words."""
    mark = f"{host.file('/').parent}/".encode()
    for words in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            line = words.read_bytes()
            if mark in line and line.split(b"\0")[1] in (b"drain", b"--quiet"):
                os.kill(int(words.parent.name), number)
        except (OSError, IndexError):
            pass


def kill_command(site, host):
    signal_command(host, signal.SIGKILL)


CRASHES = {
    "command": kill_command,
    "daemon": lambda site, host: site.lab.do("kill_daemon", hosts=[host.number], for_=1),
    "libvirtd": lambda site, host: os.kill(int(host.file("/run/libvirtd.pid").read_text()),
                                           signal.SIGKILL),
    "host": lambda site, host: site.lab.do("kill_host", hosts=[host.number]),
}


def await_one_copy(site, hosts, name="vm"):
    def only_copy():
        for host in hosts:
            host.await_libvirtd()
        copies = hosts_running(name, hosts)
        runs = len(copies) == 1 and copies[0].attempt("domstate", name).stdout.strip() == "running"
        return runs and copies[0].definitions().get(name) == "ready" and copies[0]

    host = wait_until(only_copy, "the guest to run on one host", 120)
    site.boot.await_writes(host)
    return host


def drain_until(site, moment):
    """The destination is held up in a hook, before it takes the leases, or just after."""
    alpha, beta, gamma = site.hosts
    serve(site)
    run(alpha, "vm", image=site.boot)
    for host in beta, gamma:
        host.add_hook("wait", '[ "$2" != started ] || [ -e /run/waited ] || { touch /run/waiting\n'
                              "until [ -e /run/waited ]; do sleep 0.05; done; }")
    drain = alpha.spawn_tenure(*drain_words(alpha))
    [target] = wait_until(lambda: [host for host in (beta, gamma)
                                   if host.file("/run/waiting").exists()], "the destination's QEMU")
    qemu = target.qemu_pid("vm")
    if moment != "begun":
        site.lab.do("freeze_host", hosts=[target.number], only="daemon", for_=7)
        go_on(site)
        wait_until(lambda: alpha.lease(own_lease("vm"))["offered"], "the source's offer")
    if moment == "taken":
        time.sleep(1)  # For libvirtd to finish with QEMU, and ask for the leases.
        os.kill(qemu, signal.SIGSTOP)
        await_holder(site, target, own_lease("vm"))
    return drain, target, qemu


def go_on(site):
    for host in site.hosts[1:]:
        host.file("/run/waited").touch()


@pytest.mark.parametrize("moment", ["begun", "switching", "taken"])
@pytest.mark.parametrize("victim, end", [(victim, end) for victim in CRASHES for end in (0, 1)
                                         if (victim, end) != ("command", 1)])
def test_an_interrupted_drain_leaves_the_guest_running_once(either_site, victim, end, moment):
    site = either_site
    alpha = site.hosts[0]
    drain, target, qemu = drain_until(site, moment)
    struck = (alpha, target)[end]
    CRASHES[victim](site, struck)
    go_on(site)
    if victim == "daemon":
        site.lab.wait_for("resumed", host=struck.number)
    with contextlib.suppress(ProcessLookupError):
        os.kill(qemu, signal.SIGCONT)
    outcomes(drain.communicate(timeout=300)[0])

    alive = [host for host in site.hosts if victim != "host" or host is not struck]
    print(target.tenure("status").stdout if target in alive else "")
    if alpha in alive and drain.returncode != 0:
        def drain_again():
            done = alpha.tenure(*drain_words(alpha))
            outcomes(done.stdout)
            return done.returncode != 75

        wait_until(drain_again, "the first drain to end")
    home = await_one_copy(site, alive)
    assert home is not alpha
    writers = turns(site.boot)
    assert writers[-1] == home.name and len(writers) == len(set(writers)), writers


@pytest.mark.parametrize("seconds", [0, 140])
def test_a_drain_boots_its_guest_however_long_the_other_host_keeps_the_image(either_site, seconds):
    """S800. A libvirtd that crashes before it has resumed a guest ends that when it is back. An
    idle writer stands in for a stalled device, for longer than a boot may otherwise be late."""
    site = either_site
    drain, target, qemu = drain_until(site, "taken")
    with target.open_for_writing(site.boot):
        CRASHES["libvirtd"](site, target)
        os.kill(qemu, signal.SIGKILL)
        target.await_libvirtd()
        assert hosts_running("vm", site.hosts[1:]) == []
        time.sleep(seconds)
        assert hosts_running("vm", site.hosts[1:]) == []
    assert outcomes(drain.communicate(timeout=300)[0])["vm"][0] == "moved"
    home = await_one_copy(site, site.hosts)
    assert turns(site.boot) == ["alpha", home.name]


def park(host, *words):
    done = host.tenure("park", "--json", *words)
    return outcomes(done.stdout)


def test_a_parked_guest_stays_down_until_it_is_unparked(either_site):
    site = either_site
    alpha, beta, _ = site.hosts
    serve(site)
    run(alpha, "vm", image=site.boot)
    run(alpha, "deaf")  # With no disk, nothing hears its power button.
    run(alpha, "scratch", "restart='no'")
    ends = park(alpha, "--all", "--timeout=15")
    assert ends["vm"] == ("parked", None)
    assert "has not stopped yet" in ends["deaf"][1] and "runs on" in ends["scratch"][1]
    assert park(alpha, "deaf", "--timeout=0", "--force") == {"deaf": ("parked", None)}
    assert alpha.virsh("list", "--name") == "scratch"
    wait_until(lambda: [listed(beta)[name]["state"] for name in ("vm", "deaf")] == 2 * ["parked"],
               "another host to see them")
    for host in alpha, beta:
        assert "Tenure" in host.attempt("create", xml=guest("vm", disk(site.boot))).stderr

    alpha.add_hook("refuse", '[ "$2" != start ] || exit 1')
    assert "stays parked" in outcomes(alpha.tenure("unpark", "--json", "vm").stdout)["vm"][1]
    alpha.hook.with_name("refuse").unlink()
    done = alpha.tenure("unpark", "--json", "--all")
    assert outcomes(done.stdout) == {name: ("running", "host-0") for name in ("vm", "deaf")}
    assert await_one_copy(site, site.hosts) is alpha

    alpha.virsh("destroy", "deaf")
    wait_until(lambda: "deaf" not in listed(beta), "a guest that is stopped to leave the list")
    site.lab.do("kill_host", hosts=[alpha.number])
    await_one_copy(site, site.hosts[1:])


def leave(site, host):
    """It is refused until the guests' images have drained."""
    try:
        wait_until(lambda: host.tenure("leave").returncode == 0, "the host to leave")
    except AssertionError as late:
        raise AssertionError(host.tenure("status").stdout) from late
    site.lab.do("kill_host", hosts=[host.number])


def boot(site, hosts):
    site.lab.do("start_host", hosts=[host.number for host in hosts])
    for host in hosts:
        wait_until(lambda: site.lab.host(host.number)["votes"], "the host to join", 180)
        host.boot()
        host.await_libvirtd()
        host.start_ha()


def test_parked_guests_come_back_after_a_maintenance(either_site, bin_dir):
    site = either_site
    alpha, beta, gamma = site.hosts
    serve(site)
    run(alpha, "vm", image=site.boot)
    run(beta, "other", image=site.data)
    assert park(alpha, "--all") == {"vm": ("parked", None)}
    leave(site, alpha)
    wait_until(lambda: '"parked":true' in gamma.tenure("lost", "--json").stdout, "its verdict")
    assert park(beta, "--all") == {"other": ("parked", None)}
    leave(site, beta)
    leave(site, gamma)
    disks = [each["address"] for each in site.lab.status()["disks"]]
    subprocess.run([bin_dir / "tenure", "maintain", *disks, "--keep-lost", "--state-dir",
                    alpha.file("/var/lib/tenure")], check=True)
    assert site.boot.writers() == ["alpha"]

    boot(site, [beta, gamma])
    await_one_copy(site, [beta, gamma])
    wait_until(lambda: len(hosts_running("other", [beta, gamma])) == 1, "the other guest")


@pytest.mark.parametrize("victim", CRASHES)
def test_a_park_that_is_interrupted_loses_no_guest(either_site, victim):
    """It strikes as libvirt's hooks hear that the guest has stopped."""
    site = either_site
    alpha, beta, _ = site.hosts
    serve(site)
    run(alpha, "vm", image=site.boot)
    alpha.add_hook("pause", '[ "$2" != stopped ] || [ -e /run/waited ] || { touch /run/waiting\n'
                            "until [ -e /run/waited ]; do sleep 0.05; done; }")
    command = alpha.spawn_tenure("park", "vm")
    wait_until(alpha.file("/run/waiting").exists, "the guest to stop")
    command.kill() if victim == "command" else CRASHES[victim](site, alpha)
    alpha.file("/run/waited").touch()
    if victim == "daemon":
        site.lab.wait_for("resumed", host=alpha.number)
    if victim == "host":
        wait_until(lambda: '"parked":true' in beta.tenure("lost", "--json").stdout, "its verdict")
    wait_until(lambda: listed(beta).get("vm", {}).get("state") == "parked", "it to be parked")

    alive = site.hosts[victim == "host":]
    alive[0].await_libvirtd()
    assert hosts_running("vm", alive) == []
    assert outcomes(alive[0].tenure("unpark", "--json", "vm").stdout)["vm"][0] == "running"
    await_one_copy(site, alive)
