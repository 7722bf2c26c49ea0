"""`tenure park` and `tenure unpark` on real processes, with guests under `tenure run`."""

import json
import os
import signal
import subprocess

import pytest
from lab import wait_until
from small_cluster import descriptors
from test_ha import fleet  # noqa: F401


def outcomes(done):
    """Each guest's last event, with its reason or its host."""
    lines = [json.loads(line) for line in done.stdout.splitlines()]
    return {line["name"]: (line["event"], line["reason"] or line["host_name"])
            for line in lines if "name" in line}


class Site:
    def __init__(self, fleet):  # noqa: F811
        self.fleet, self.lab = fleet, fleet.lab
        for host in range(3):
            fleet.serve(host)
        wait_until(lambda: json.loads(self.tenure(0, "capacity", "--json").stdout)
                   ["uncounted_hosts"] == [], "every host's tenure-ha")

    def tenure(self, host, *words):
        return self.lab.run(host, "tenure", *words)

    def ask(self, host, *words):
        return outcomes(self.tenure(host, *words, "--json"))

    def guests(self, host):
        done = self.tenure(host, "guests", "--json")
        return {each["name"]: each for each in json.loads(done.stdout or "{}").get("guests", [])}

    def await_state(self, host, name, state):
        wait_until(lambda: self.guests(host).get(name, {}).get("state") == state,
                   f"{name} to be {state}", 120)

    def await_verdict(self, host, name):
        wait_until(lambda: self.fleet.is_lost(host, name), "the verdict", 120)

    def generation(self, name):
        status = json.loads(self.tenure(1, "status", "--json", name).stdout)
        return status["leases"][0]["holder"]["generation"]

    def boot(self, *hosts):
        self.lab.do("start_host", hosts=hosts)
        for host in hosts:
            wait_until(lambda: self.lab.host(host)["votes"], "the host to join", 180)
            self.fleet.serve(host)


@pytest.fixture
def site(fleet):  # noqa: F811
    return Site(fleet)


def test_a_parked_guest_is_kept_and_shown_until_it_is_unparked(site):
    guest = site.fleet.run(0, "vm", definition=b"its own")
    other = site.fleet.run(0, "other")
    before = site.generation("vm")
    assert site.ask(0, "park", "vm", "--dry-run") == {"vm": ("planned", None)}
    assert guest.poll() is None
    done = site.tenure(0, "park", "vm")
    assert done.returncode == 0 and done.stdout.endswith("vm is parked\n1 guest parked.\n")
    guest.wait(60)
    assert other.poll() is None
    site.await_state(1, "vm", "parked")
    assert not site.guests(1)["vm"]["problem"]
    assert "vm: parked by host-0" in site.tenure(1, "who", "vm").stdout
    assert ", parked" in site.tenure(1, "status", "vm").stdout
    assert site.tenure(1, "capacity").returncode == 0
    assert site.tenure(1, "run", "vm", "--", "true").returncode == 75
    assert "it is parked" in site.tenure(0, "run", "vm", "--", "true").stderr
    assert site.ask(1, "unpark", "vm") == {
        "vm": ("failed", "it is parked on host-0: run the command there")}

    assert site.ask(0, "unpark", "--all") == {"vm": ("running", "host-0")}
    site.fleet.await_running(("vm", 0))
    assert next(site.fleet.folder.glob("start.*/definition")).read_bytes() == b"its own"
    assert site.generation("vm") > before
    # It is an ordinary guest again.
    other.terminate()
    site.fleet.await_free(1, "other")
    site.lab.do("kill_host", hosts=[0])
    wait_until(lambda: len(site.fleet.notes("runs")) == 2, "it to come back", 120)


@pytest.mark.parametrize("trouble, said", [("fails", "exited with 1"), ("ends", "ended at once")])
def test_a_guest_whose_start_fails_stays_parked(site, trouble, said):
    site.fleet.run(0, "vm")
    site.tenure(0, "park", "--all")
    (site.fleet.folder / f"{trouble}-on-0").touch()
    event, why = site.ask(0, "unpark", "vm")["vm"]
    assert event == "failed" and "stays parked" in why
    site.fleet.await_log(said)
    (site.fleet.folder / f"{trouble}-on-0").unlink()
    assert site.ask(0, "unpark", "vm") == {"vm": ("running", "host-0")}


def test_it_outlasts_a_crash_and_a_reload_of_the_daemon(site):
    site.fleet.run(0, "vm")
    site.tenure(0, "park", "vm")
    site.lab.do("kill_daemon", hosts=[0], for_=0.1)
    site.lab.wait_for("resumed", host=0)
    assert site.tenure(0, "restart").returncode == 0
    assert site.guests(1)["vm"]["state"] == "parked"
    assert site.ask(0, "unpark", "vm") == {"vm": ("running", "host-0")}


def test_the_last_release_cannot_take_over_from_a_daemon_that_has_parked_a_guest(site):
    """It reads only a notebook whose first word is 3."""
    def first_word():
        files = descriptors(site.lab.host(0)["pids"]["daemon"])
        [link, *_] = (link for link, target in files.items() if "tenure-notebook" in target)
        with open(link, "rb") as notebook:
            return int.from_bytes(notebook.read(4), "little")

    site.fleet.run(0, "vm")
    assert first_word() == 3
    site.tenure(0, "park", "vm")
    assert first_word() != 3


@pytest.mark.parametrize("end", ["stop_host", "kill_host"])
@pytest.mark.parametrize("way_back", ["boot", "unpark"])
def test_a_guest_of_a_host_that_is_down_waits_while_its_neighbour_comes_back(site, end, way_back):
    site.fleet.run(0, "vm", "--priority=9")
    site.fleet.run(1, "neighbour")
    site.tenure(0, "park", "--all")
    site.lab.do(end, hosts=[0])
    site.await_verdict(2, "vm")
    status = json.loads(site.tenure(2, "status", "--json").stdout)
    assert status["guests_down"] == 0 and "have parked 1 guest" in json.dumps(status)
    site.lab.do("kill_host", hosts=[1])
    site.fleet.await_running(("neighbour", 2))
    assert site.guests(2)["vm"]["state"] == "parked"
    if way_back == "boot":
        site.boot(0)
        wait_until(lambda: len(site.fleet.notes("runs")) == 2, "it to come back", 120)
    else:
        assert site.ask(2, "unpark", "--all") == {"vm": ("running", "host-2")}


def test_an_unpark_waits_for_the_verdict_of_a_host_that_has_just_left(site):
    site.fleet.run(0, "vm")
    site.tenure(0, "park", "vm")
    wait_until(lambda: site.tenure(0, "leave").returncode == 0, "the host to leave")
    assert site.ask(1, "unpark", "vm")["vm"][0] == "running"


@pytest.mark.parametrize("stop", ["maintenance", "power cut"])
def test_guests_come_back_after_a_stop_even_if_their_host_does_not(site, bin_dir, tmp_path, stop):
    for host in 0, 1:
        site.fleet.run(host, f"vm-{host}")
        assert site.tenure(host, "park", "--all").returncode == 0
    site.lab.do("stop_host" if stop == "maintenance" else "kill_host", hosts=[0, 1, 2])
    wait_until(lambda: not any(host["pids"]["daemon"] for host in site.lab.status()["hosts"]),
               "the daemons to end")
    if stop == "maintenance":
        words = [bin_dir / "tenure", "maintain", "--state-dir", tmp_path,
                 *(disk["address"] for disk in site.lab.status()["disks"])]
        assert "--keep-lost" in subprocess.run(words, capture_output=True, text=True).stderr
        subprocess.run([*words, "--keep-lost"], check=True)
    site.boot(1, 2)
    wait_until(lambda: len(site.fleet.notes("runs")) == 2, "the guests", 120)
    assert [name for name, _ in site.fleet.notes("runs")] == ["vm-0", "vm-1"]


def test_a_guest_that_outlasts_the_command_is_parked_when_it_stops(site):
    (site.fleet.folder / "definition").touch()
    guest = site.lab.spawn(0, "tenure", "run", "vm", "--definition",
                           site.fleet.folder / "definition", "--",
                           "sh", "-c", "trap '' TERM; echo $$; exec sleep 600")
    pid = int(guest.stdout.readline())
    assert "has not stopped yet" in site.ask(0, "park", "vm", "--timeout=1")["vm"][1]
    assert site.guests(1)["vm"]["problem"]
    assert "has not stopped yet" in site.ask(0, "unpark", "vm")["vm"][1]
    os.kill(pid, signal.SIGKILL)
    site.await_state(1, "vm", "parked")


def test_it_keeps_its_room_on_a_host_that_is_over_its_limit(fleet):  # noqa: F811
    """K771 and K781."""
    fleet.serve(0, 'memory = "3 GiB"')
    for name in "vm", "other":
        fleet.run(0, name, "--memory=2GiB")
    for verb in "park", "unpark":
        assert fleet.lab.run(0, "tenure", verb, "vm").returncode == 0
    events = ("tenure", "events", "--kind", "restart")
    assert "was parked on host-0" in wait_until(
        lambda: (said := fleet.lab.run(0, *events).stdout) and '"vm"' in said and said, "the event")


def test_one_that_would_not_fit_after_a_reboot_is_left_running(fleet):  # noqa: F811
    """A307."""
    fleet.serve(0, 'memory = "3 GiB"')
    fleet.run(0, "vital", "--memory=2GiB", "--priority=1")
    guest = fleet.run(0, "vm", "--memory=2GiB")
    ends = outcomes(fleet.lab.run(0, "tenure", "park", "--all", "--json"))
    assert ends["vital"][0] == "parked" and "over its limit" in ends["vm"][1]
    assert guest.poll() is None


def test_one_that_no_service_would_start_is_left_running(fleet):  # noqa: F811
    """K771."""
    guest = fleet.run(0, "vm")
    done = fleet.lab.run(0, "tenure", "park", "vm")
    assert done.returncode == 1 and "tenure-ha cannot start it here" in done.stdout
    assert guest.poll() is None


def test_a_parked_guest_can_be_forgotten(site):
    site.fleet.run(0, "vm")
    site.tenure(0, "park", "vm")
    assert site.tenure(0, "lost", "--forget", "vm").returncode == 0
    assert site.tenure(1, "run", "vm", "--wait=30", "--", "true").returncode == 0
    assert site.guests(1) == {}


def test_bad_input_is_refused_before_anything_stops(site):
    guest = site.fleet.run(0, "vm")
    for words, said in [(["park"], "either GUEST... or --all"),
                        (["park", "vm", "--all"], "either GUEST... or --all"),
                        (["park", "vm", "mv"], 'no guest called "mv" is on this host'),
                        (["park", "vm", "--timeout=soon"], "--timeout"),
                        (["unpark", "mv"], 'no guest called "mv"'),
                        (["drain", "--to", "qemu+unix:///system"], "with {host} in it"),
                        (["drain", "--at-once=0"], "--at-once"),
                        (["drain", "vm"], "vm"),
                        (["drain", "--", "vm"], "options for `virsh migrate`")]:
        done = site.tenure(0, *words)
        assert done.returncode == 2 and said in done.stderr, (words, done.stderr)
    assert guest.poll() is None and "cordoned" not in site.tenure(0, "status").stdout


def test_a_drain_names_a_guest_that_is_not_libvirts_and_passes_over_a_parked_one(site):
    site.fleet.run(0, "vm")
    words = "drain", "--to", f"qemu+unix:///system?socket={site.fleet.folder}/{{host}}"
    assert "run `tenure park`" in site.ask(0, *words)["vm"][1]
    assert "cordoned" in site.tenure(1, "status").stdout
    site.tenure(0, "park", "vm")
    assert site.tenure(0, *words).returncode == 0
    assert site.ask(0, "unpark", "vm") == {"vm": ("failed", "this host is cordoned")}
