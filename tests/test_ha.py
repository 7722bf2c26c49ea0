"""tenure-ha on real processes, with guests under `tenure run`."""

import json
import os
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import ROOT
from lab import LiveCluster, wait_until

sys.path.insert(0, str(ROOT / "tools"))
from guests.check import judge  # noqa: E402

# Each start leaves a folder with what it was given. Files beside the script steer it.
START = """#!/bin/sh
cd "$(dirname "$0")"
note=$(mktemp -d "$PWD/start.XXXXXX")
cat >"$note/definition"
printf %s "$TENURE_LEASE" >"$note/lease"
echo "$1" >"$note/tried"
[ -e "fails-on-$1" ] && exit 1
[ -e "ends-on-$1" ] && { tenure run "$TENURE_LEASE" -- true; exit 0; }
[ -e "hangs-on-$1" ] && exec sleep 600
tenure run "$TENURE_LEASE" -- sh -c 'cp "$0/tried" "$0/runs"; exec sleep 600' "$note" &
echo $! >"$note/pid"
[ -e "lingers-on-$1" ] && exec sleep 600
exit 0
"""


class Fleet:
    def __init__(self, lab, folder):
        self.lab, self.folder = lab, folder
        self.services = {}
        (folder / "start").write_text(START)
        (folder / "start").chmod(0o755)

    def serve(self, host, *settings):
        config = self.folder / f"{host}.toml"
        config.write_text("\n".join(["[ha]", f'start = ["{self.folder}/start", "{host}"]',
                                     *settings]))
        self.services[host] = int(self.lab.spawn(
            host, "sh", "-c", 'echo $$; exec tenure-ha --config "$0" 2>>"$0.log"',
            config).stdout.readline())

    def run(self, host, lease, *options, definition=b"one"):
        (self.folder / "definition").write_bytes(definition)
        guest = self.lab.spawn(host, "tenure", "run", lease, "--wait", "30", "--definition",
                               self.folder / "definition", *options, "--",
                               "sh", "-c", "echo runs; exec sleep 600")
        assert guest.stdout.readline() == "runs\n"
        return guest

    def notes(self, step):
        """The lease and the host of each start that has come that far."""
        return sorted(((note.parent / "lease").read_text(), int(host))
                      for note in self.folder.glob(f"start.*/{step}") if (host := note.read_text()))

    def await_running(self, *expected):
        wait_until(lambda: len(self.notes("runs")) >= len(expected), "the guests", 120)
        assert self.notes("runs") == sorted(expected)

    def await_log(self, text):
        wait_until(lambda: any(text in log.read_text() for log in self.folder.glob("*.log")), text,
                   120)

    def await_free(self, host, lease):
        wait_until(lambda: self.lab.run(host, "tenure", "who", lease).returncode == 1, "a release")

    def is_lost(self, host, lease):
        return json.dumps(lease) in self.lab.run(host, "tenure", "lost", "--json").stdout


@pytest.fixture
def fleet(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=3) as lab:
        yield Fleet(lab, tmp_path)
        print(*(log.read_text() for log in tmp_path.glob("*.log")), sep="\n")


def test_a_lost_guest_gets_its_name_and_definition_as_data_and_a_stopped_one_stays_so(fleet):
    name, definition = "a $(touch pwned); `touch pwned` 'é\"", b"$(touch pwned)\n\0\xff" * 999
    fleet.run(0, name, definition=definition)
    fleet.run(0, "stopped", "--priority=9").terminate()
    fleet.await_free(1, "stopped")
    assert fleet.lab.run(0, "tenure", "cordon", "host-2").returncode == 0
    for host in range(3):
        fleet.serve(host)
    fleet.lab.do("kill_host", hosts=[0])

    fleet.await_log("started ")
    fleet.await_running((name, 1))
    assert fleet.notes("tried") == [(name, 1)]
    assert next(fleet.folder.glob("start.*/definition")).read_bytes() == definition
    assert not (fleet.folder / "pwned").exists() and not Path("pwned").exists()


@pytest.mark.parametrize("trouble, said", [("fails", "exited with 1"), ("ends", "it ended at once"),
                                           ("hangs", "took over 1 s")])
def test_a_failed_start_is_tried_elsewhere(fleet, trouble, said):
    (fleet.folder / f"{trouble}-on-1").touch()
    fleet.run(0, "vm")
    fleet.serve(1, "start_timeout = 1" if trouble == "hangs" else "")
    fleet.lab.do("kill_host", hosts=[0])
    fleet.await_log(said)
    fleet.serve(2)
    fleet.await_running(("vm", 2))


@pytest.mark.parametrize("victim", ["service", "host"])
def test_a_guest_outlives_the_death_of_its_rescuer(fleet, victim):
    (fleet.folder / "hangs-on-1").touch()
    fleet.run(0, "vm")
    fleet.serve(1)
    fleet.lab.do("kill_host", hosts=[0])
    wait_until(lambda: fleet.notes("tried"), "the first start")
    fleet.serve(2)
    if victim == "host":
        fleet.lab.do("kill_host", hosts=[1])
    else:
        os.kill(fleet.services[1], signal.SIGKILL)
    fleet.await_running(("vm", 2))


def test_a_new_service_settles_what_the_last_one_started(fleet):
    (fleet.folder / "lingers-on-1").touch()
    fleet.run(0, "vm")
    fleet.serve(1)
    fleet.lab.do("kill_host", hosts=[0])
    fleet.await_running(("vm", 1))
    os.kill(fleet.services[1], signal.SIGKILL)
    fleet.serve(1)
    fleet.await_log('found that "vm" has started')

    os.kill(fleet.services[1], signal.SIGKILL)
    os.kill(int(next(fleet.folder.glob("start.*/pid")).read_text()), signal.SIGTERM)
    fleet.await_free(2, "vm")
    assert not fleet.is_lost(2, "vm")


def kill_a_guest_that_awaits_its_answer(fleet, python_path, prelude=""):
    # Its child is the guest. Files tell that when to ask, and the command when to end.
    (fleet.folder / "start").write_text(f"""#!{sys.executable}
import os, sys, time
sys.path.insert(0, {str(python_path)!r})
import tenure
os.chdir(os.path.dirname(sys.argv[0]))
def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)
if os.fork():
    sys.exit(await_file("end"))
client = tenure.Client()
first = client.acquire("first", wait=30)
{prelude}
os.symlink(str(os.getpid()), "pid")
await_file("ask")
client.acquire("vm", wait=30)
open("answered", "w").close()
""")
    fleet.run(0, "vm")
    fleet.serve(1)
    fleet.lab.do("kill_host", hosts=[0])
    wait_until((fleet.folder / "pid").is_symlink, "the start", 120)
    # A daemon that can open no file cannot drop stale pages, so its answer waits.
    daemon = fleet.lab.host(1)["pids"]["daemon"]
    limits = resource.prlimit(daemon, resource.RLIMIT_NOFILE)
    resource.prlimit(daemon, resource.RLIMIT_NOFILE, (3, limits[1]))
    (fleet.folder / "ask").touch()
    wait_until(lambda: any("grants wait until stale pages" in log.read_text()
                           for log in fleet.lab.out.rglob("*tenured.log")), "the grant")
    (fleet.folder / "end").touch()
    time.sleep(3)  # For the service to settle it, if it can.
    os.kill(int(os.readlink(fleet.folder / "pid")), signal.SIGKILL)
    os.kill(fleet.services[1], signal.SIGKILL)
    resource.prlimit(daemon, resource.RLIMIT_NOFILE, limits)
    assert not (fleet.folder / "answered").exists()


def await_another_try(fleet):
    wait_until(lambda: fleet.is_lost(2, "vm"), "the guest to be lost again")
    (fleet.folder / "start").write_text(START)
    fleet.serve(2)
    fleet.await_running(("vm", 2))


def test_a_guest_that_dies_before_it_hears_of_its_grant_is_tried_elsewhere(fleet, python_path):
    kill_a_guest_that_awaits_its_answer(fleet, python_path)
    await_another_try(fleet)


def test_so_is_one_whose_answer_is_ready_between_its_death_and_its_release(fleet, python_path):
    # The guest's own child holds the release back.
    kill_a_guest_that_awaits_its_answer(fleet, python_path,
                                        'if not os.fork(): await_file("leave"); os._exit(0)')
    # Pages are dropped in order, so this answer comes after the guest's.
    assert fleet.lab.run(1, "tenure", "run", "later", "--wait", "30", "--", "true").returncode == 0
    (fleet.folder / "leave").touch()
    await_another_try(fleet)


def test_with_no_room_the_lesser_guest_waits_and_says_so(fleet):
    resident = fleet.run(1, "resident", "--memory=2GiB")
    fleet.run(0, "lesser", "--memory=2GiB")
    fleet.run(0, "vital", "--memory=2GiB", "--priority=5")
    fleet.serve(1, 'memory = "5 GiB"')
    fleet.lab.do("kill_host", hosts=[0])
    fleet.await_log('waiting to start "lesser": no other host has taken it, and there is no room '
                    "here: it needs 2048 MiB, and 1024 MiB is free")
    fleet.await_running(("vital", 1))
    assert fleet.is_lost(2, "lesser")
    resident.terminate()
    fleet.await_running(("lesser", 1), ("vital", 1))


def test_a_guest_that_waits_for_an_array_holds_up_no_other(fleet):
    fleet.run(0, "stuck", "--image-disk=2", "--priority=9")
    fleet.run(0, "other", "--image-disk=0")
    fleet.serve(1, "at_once = 1")
    fleet.lab.do("kill_disk", disks=[2])
    fleet.lab.do("kill_host", hosts=[0])
    fleet.await_running(("other", 1))
    fleet.await_log("does not reach the array of disk 2")
    fleet.lab.do("start_disk", disks=[2])
    fleet.await_running(("other", 1), ("stuck", 1))


def test_a_guest_whose_hosts_keep_dying_is_given_up(fleet):
    fleet.run(0, "vm")
    fleet.serve(1, "give_up_after = 2")
    fleet.lab.do("kill_host", hosts=[0])
    fleet.await_log('started "vm"')
    fleet.serve(2, "give_up_after = 2")
    fleet.lab.do("kill_host", hosts=[1])
    fleet.await_log('giving up on "vm": 2 hosts died')
    assert fleet.notes("tried") == [("vm", 1)]

    def story():
        history = json.loads(fleet.lab.run(2, "tenure", "events", "--json").stdout)
        return [(event["kind"], event["host"]) for event in history["events"] if event["lease"]]
    wait_until(lambda: story() == [("restart", "host-1"), ("give-up", "host-1")], "both events")


def test_no_guest_is_blamed_for_a_power_cut(fleet):
    fleet.run(0, "vm")
    fleet.serve(1, "give_up_after = 2")
    fleet.lab.do("kill_host", hosts=[0])
    fleet.await_log('started "vm"')
    fleet.run(2, "other")
    fleet.lab.do("kill_host", hosts=[1, 2])
    fleet.lab.do("start_host", hosts=[0])
    fleet.serve(0, "give_up_after = 2")
    fleet.await_log('started "other"')
    log = fleet.folder / "0.toml.log"
    wait_until(lambda: '"vm"' in log.read_text(), "a decision", 120)
    assert "giving up" not in log.read_text()


@pytest.mark.parametrize("setting, said", [
    ('start = ["/no/such/program"]', "which is not a program"),
    ('start = "start-guest"', "must begin with a path that starts with /"),
    ('start = "/bin/start guest"', "must be a list"),
    ("memory = 64", 'such as "480 GiB"'),
    ('memory = "64"', 'such as "480 GiB"'),
    ('memory = "-1 GiB"', 'such as "480 GiB"'),
    ("reserve = 15", 'such as "15%"'),
    ('reserve = "101%"', "up to 100"),
    ('labels = "rack=r7 gpu"', "must be a list"),
    ('labels = ["rack=r7, gpu"]', "give each its own quotes"),
    ('labels = ["rack = r7"]', "no blanks"),
    ('labels = ["rack="]', "like gpu or rack=r7"),
    ('labels = ["rack=r7", "rack=r8"]', "more than one value"),
    (f'labels = ["{"a" * 200}", "{"b" * 55}"]', "the limit is 255"),
    ("at_once = 0", "must be at least 1"),
    ("give_up_after = 1", "must be at least 2")])
def test_bad_settings_are_refused_at_once(bin_dir, tmp_path, setting, said):
    (tmp_path / "tenure.toml").write_text(f"[ha]\n{setting}\n")
    done = subprocess.run([bin_dir / "tenure-ha", "--config", tmp_path / "tenure.toml", "--socket",
                           tmp_path / "none"], capture_output=True, text=True, timeout=30)
    assert done.returncode == 2 and said in done.stderr


@pytest.mark.parametrize("story", ["chaos", "capacity", "power-loss"])
def test_guests_come_back_once_in_the_lab(bin_dir, tmp_path, story):
    done = subprocess.run([ROOT / "scripts/guests", story, "--hosts=6", "--fence=10", "--out",
                           tmp_path], env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)},
                          stdout=subprocess.PIPE, text=True, timeout=600)
    assert done.returncode == 0 and ": 0 starts" not in done.stdout, done.stdout
    assert " 0 parked" not in done.stdout


@pytest.mark.parametrize("steps, wrong", [
    ("0 down, 1 start", None),
    ("1 start", "runs twice"),
    ("0 down", "lost"),
    ("0 down, 1 start, 1 ended", "lost"),
    ("0 changing, 0 changed, 0 down", None),
    ("0 changing, 0 changed, 0 down, 1 start", "version 0, not 1"),
    ("0 park, 0 halted, 0 ended, 1 start", "though it is parked"),
    ("0 park, 0 halted, 0 ended, 0 unpark, 1 start", None),
    ("0 park, 0 halted, 0 ended", "lost"),
    ("0 stopping, 0 ended, 0 stopped, 1 start", "stopped on purpose")])
def test_the_labs_check_sees_each_wrong(steps, wrong):
    history = [{"t": 0, "ev": event, "host": int(host), "boot": 0, "guest": "vm",
                "version": int(event == "changed")}
               for host, event in map(str.split, f"0 create, 0 defined, {steps}".split(","))]
    verdict = judge(history, lambda host: 1)
    found = verdict.breaches + ["lost"] * len(verdict.lost)
    assert [wrong in line for line in found] == [True] if wrong else not found
    picky = [{**record, "guest": "2_gpu__vm"} for record in history]
    for breach in "no room", "lacks its label":
        assert "start" not in steps or breach in str(judge(picky, lambda host: 1).breaches)


def test_the_demo(bin_dir, tmp_path):
    subprocess.run([sys.executable, ROOT / "tools/demo.py", tmp_path], check=True, timeout=400,
                   env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)})
