"""Stories on a cluster of real processes. docs/dev/lab.md has an example of each kind.

`replay` plays a whole workload, and returns the Run. `LiveCluster` keeps a cluster up, for a story
whose next step depends on the last. Both fail the test if a promise is broken.
"""

import json
import os
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

# Holders are stopped 6 s after the last renewal, and the host has been reset by 10 s.
QUICK = {"renew": 1, "fence": 10}
ARRAY = {"latency_ms": 0.5, "jitter_ms": 0.2, "iops": 50000, "mib_s": 1000}


def cluster_line(**fields):
    return {"disks": 3, "seed": 1, "disk": ARRAY, "timers": QUICK, **fields}


def at(seconds, do, **fields):
    """A workload event. Write `for_` for "for"."""
    return {"at": seconds, **event(do, **fields)}


def event(do, **fields):
    return {"do": do, **{name.rstrip("_"): value for name, value in fields.items()}}


def wait_until(condition, what, seconds=60):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return value


def is_running(pid):
    """Its files stay open until its last thread has ended, which may not be the first."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return False
    state, threads = fields[0], int(fields[17])
    return state not in "ZX" or threads > 1


class History:
    """Records in time order, with their fields as attributes."""

    def __init__(self, text):
        records = [SimpleNamespace(**json.loads(line)) for line in text.splitlines()]
        self.records = sorted(records, key=lambda record: record.t)

    def all(self, ev, **fields):
        wanted = {"ev": ev, **fields}.items()
        return [record for record in self.records if wanted <= vars(record).items()]

    def one(self, ev, **fields):
        found = self.all(ev, **fields)
        assert len(found) == 1, f"{len(found)} {ev} records have {fields}: {found[:5]}"
        return found[0]

    def grants(self, **fields):
        return self.all("result", outcome="granted", **fields)

    def grant(self, **fields):
        return self.one("result", outcome="granted", **fields)

    def outcomes(self, **fields):
        return [result.outcome for result in self.all("result", **fields)]


@dataclass
class Run:
    history: History
    report: dict
    events: list  # The workload's. The first is on line 2.

    def lines(self, **fields):
        """The line numbers of the events that have these fields."""
        wanted = fields.items()
        return [line for line, item in enumerate(self.events, 2) if wanted <= item.items()]

    def tagged(self, tag):
        """The results of the requests that have this tag."""
        lines = set(self.lines(tag=tag))
        return [result for result in self.history.all("result") if result.line in lines]

    def assert_all_granted(self, tag):
        """Every lease that the workload asks for with this tag, if it has any."""
        asked = sum(len(item["leases"]) for item in self.events if item.get("tag") == tag)
        assert [result.outcome for result in self.tagged(tag)] == ["granted"] * asked


def write_workload(path, cluster, events):
    path.write_text("".join(json.dumps(line) + "\n" for line in [cluster, *events]))
    return path


def replay_file(bin_dir, workload, out):
    lab = subprocess.run([bin_dir / "tenure-lab", "run", workload, "--out", out],
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=600)
    print(lab.stdout)
    assert lab.returncode == 0, lab.stdout
    return Run(History((out / "history.jsonl").read_text()),
               json.loads((out / "report.json").read_text()),
               [json.loads(line) for line in workload.read_text().splitlines()[1:]])


def replay(bin_dir, folder, *events, **cluster):
    """Plays the events on a cluster with these fields, and QUICK timers unless they say so."""
    workload = write_workload(folder / "workload.jsonl", cluster_line(**cluster), events)
    return replay_file(bin_dir, workload, folder / "out")


def generate(bin_dir, *arguments):
    """The cluster line and the events that `tenure-lab generate` makes of the arguments."""
    text = subprocess.check_output([bin_dir / "tenure-lab", "generate", *map(str, arguments)])
    cluster, *events = map(json.loads, text.splitlines())
    return cluster, events


def replay_generated(bin_dir, folder, *arguments):
    workload = write_workload(folder / "workload.jsonl", *generate(bin_dir, *arguments))
    return replay_file(bin_dir, workload, folder / "out")


class LiveCluster:
    """`tenure-lab up`, for a `with` block. Leaving the block checks the promises."""

    def __init__(self, bin_dir, folder, *options, keeps_state=False, **cluster):
        self.out = folder / "out"
        self._lab = bin_dir / "tenure-lab"
        self._environment = {**os.environ, "PATH": f"{bin_dir}:{os.environ['PATH']}"}
        self._guests = []
        self.process = subprocess.Popen(
            [self._lab, "up", json.dumps(cluster_line(**cluster)), "--out", self.out, *options],
            stdout=subprocess.PIPE, text=True,
            env={**os.environ, "TENURE_LAB_KEEP_STATE": "1"} if keeps_state else None)
        assert any(line.startswith("ready") for line in self.process.stdout), "it did not start"

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        ended_by_test = self.process.returncode is not None
        self.process.send_signal(signal.SIGINT)
        verdict = self.process.communicate(timeout=120)[0]
        for guest in self._guests:
            guest.wait(timeout=60)
        assert failure or ended_by_test or self.process.returncode == 0, verdict

    def ask(self, verb, *arguments):
        return subprocess.run([self._lab, verb, self.out, *arguments], capture_output=True,
                              text=True, timeout=120, env=self._environment)

    def _output(self, verb, *arguments):
        answer = self.ask(verb, *arguments)
        assert answer.returncode == 0, answer.stderr
        return answer.stdout

    def do(self, do, **fields):
        """Plays an event now. Returns its line number, once a fault is in force."""
        return json.loads(self._output("do", json.dumps(event(do, **fields))))["line"]

    def status(self):
        return json.loads(self._output("status"))

    def host(self, number):
        return self.status()["hosts"][number]

    def history(self):
        return History(self._output("history"))

    def wait_for(self, ev, **fields):
        """Returns the first such record, once there is one."""
        return wait_until(lambda: self.history().all(ev, **fields), f"{ev} {fields}")[0]

    def wait_for_vote(self, host):
        """A host that has only joined grants nothing for a fence time if its peers then stop."""
        wait_until(lambda: self.host(host)["votes"], f"host {host} to vote")

    def acquire(self, host, lease, **fields):
        """Returns the result of the lab's own client."""
        return self.wait_for("result", line=self.do("acquire", hosts=[host], leases=[lease],
                                                    **fields))

    def run(self, host, *command):
        """Runs a command, such as `tenure`, on a host, to its end."""
        return self.ask("exec", str(host), "--", *command)

    def spawn(self, host, *command):
        """Starts a command that freezes and dies with its host. Its output is piped."""
        guest = subprocess.Popen([self._lab, "exec", self.out, str(host), "--", *command],
                                 stdout=subprocess.PIPE, text=True, env=self._environment)
        self._guests.append(guest)
        return guest
