"""The soak's checks pass a faultless record and fail a doctored one. See docs/dev/soak.md."""

import json
import re
import subprocess
import sys
from collections import defaultdict

import pytest

from conftest import ROOT
from lab import LiveCluster, at

sys.path.insert(0, str(ROOT / "tools"))
from soak.checks import judge  # noqa: E402
from soak.plan import Plan, calm_tag, own_leases  # noqa: E402
from soak.record import Record  # noqa: E402
from soak.resets import judge_resets  # noqa: E402
from soak.run import sample, write_workload  # noqa: E402

PLAN = Plan(hosts=100, rounds=5)
ALL = [0, 1, 2]
WHY = {"kill_host": "killed", "stop_host": "stopped"}


def record_of(*events, log=()):
    """The record that the lab would leave of these faults."""
    history = defaultdict(list)
    for line, event in enumerate(events, 2):
        if event["do"] in WHY:
            history["down"].append({"t": event["at"], "host": 7, "why": WHY[event["do"]]})
        if "for" in event:
            outage = ({"disks": event["disks"], "hosts": event.get("hosts", [])}
                      if event["do"] in ("cut", "stall", "kill_disk") else {})
            for state, t in ("on", event["at"]), ("off", event["at"] + event["for"]):
                history["fault"].append({"t": t, "line": line, "state": state, **outage})
    return Record({"hosts": PLAN.hosts, "disks": 3, "timers": "default", "duration": 999},
                  dict(enumerate(events, 2)), history, {"resets": []}, list(log))


def cut(start, length, disks=ALL, host=7, **fields):
    return at(start, "cut", hosts=[host], disks=disks, for_=length, **fields)


def freeze(start, length, **fields):
    return at(start, "freeze_host", hosts=[7], for_=length, **fields)


def emptied_disk():
    return [at(90, "kill_disk", disks=[0], for_=1), at(91, "start_disk", disks=[0], state="empty"),
            at(92, "repair_disk", disks=[0])]


@pytest.mark.parametrize("reset, called_for, faults", [
    (135, False, []),
    (133.2, True, [at(100, "stall", disks=ALL, for_=30.5)]),
    (133.2, False, [at(100, "stall", disks=ALL, for_=29.9)]),
    (133.2, False, [at(100, "slow", disks=ALL, for_=60)]),
    (135, True, [cut(100, 60)]),
    (135, False, [cut(100, 60, host=8)]),
    (135, False, [cut(100, 60, disks=[1])]),
    (135, True, [cut(100, 60, disks=[1]), at(90, "stall", disks=[2], for_=60)]),
    (135, False, [cut(100, 60, disks=[1]), at(90, "stall", disks=[1], for_=60)]),
    (125, False, [cut(100, 60)]),  # Too soon.
    (143, False, [cut(100, 35)]),  # It had 8 s in which to renew.
    (133.2, True, [cut(100, 30.5, mode="error")]),
    (133.2, False, [cut(100, 29.9, mode="error")]),
    (135, True, [cut(100, 16.5), cut(118.5, 16.5)]),
    (135, False, [cut(100, 15.5), cut(119.5, 15.5)]),
    (135, True, [*emptied_disk(), cut(100, 60, disks=[1])]),
    (230, False, [*emptied_disk(), cut(200, 60, disks=[1])]),
    (110.8, True, [freeze(100, 20)]),
    (109.8, False, [freeze(100, 20)]),
    (110.8, False, [freeze(100, 9.9)]),
    (110.8, False, [freeze(100, 20, only="daemon")]),
    (135, True, [freeze(100, 60, only="daemon")]),
    (135, False, [freeze(100, 60, only="clients")]),
    (125, True, [cut(100, 60), freeze(120, 6)]),  # The watchdog's timeout has shrunk.
    (107, False, [cut(100, 60), freeze(102, 6)]),
    (135, True, [at(100, "kill_daemon", hosts=[7], for_=60)]),
    (133.2, False, [at(100, "kill_daemon", hosts=[7], for_=29.9)]),
    (150, False, [at(100, "kill_daemon", hosts=[7], for_=60), at(110, "kill_host", hosts=[7])]),
    (135, True, [at(100, "kill_daemon", hosts=[7], for_=60), at(110, "stop_host", hosts=[7])]),
])
def test_which_resets_the_timers_call_for(reset, called_for, faults):
    log = [f"  {reset} s  host 7 is reset by its watchdog"]
    figures, failures = judge_resets(record_of(*faults, log=log))
    assert figures[0].startswith("1 resets")
    assert len(failures) == (0 if called_for else 1)


@pytest.mark.parametrize("length, missing", [(30, 0), (45, 1)])
def test_a_host_must_not_outlive_a_fence_time_with_no_renewal(length, missing):
    record = record_of(cut(100, length))
    record.history["joined"].append({"t": 0, "host": 7})
    figures, failures = judge_resets(record)
    assert figures[1].startswith("ridden out: cut, silent: 1 faults, 1 times")
    assert len(failures) == missing


def test_a_reset_that_the_log_lacks_is_not_passed_over():
    record = record_of()
    record.report["resets"].append({"host": 7, "boot": 1, "t": 50})
    with pytest.raises(ValueError, match="lacks"):
        judge_resets(record)


def faultless_soak():
    record = record_of()
    record.history["result"] = [
        {"t": 1, "host": host, "boot": 1, "lease": lease, "generation": 1, "outcome": "granted"}
        for host in range(PLAN.hosts) for lease in own_leases(host)]
    record.report |= {
        "verdict": {"held": True, "promises": [{"judged": True}], "late_writes": 0},
        "image_writes": 5,
        "tags": {calm_tag(index): {"requests": 10, "granted": 9, "busy": 1,
                                   "answer_wait": {"p50": 0.002, "p99": 0.005}}
                 for index in range(len(PLAN.calms))}}
    samples = [{"t": start + 1, "processes": [
        {"program": program, "host": host, "pid": host, "kib": 4000, "files": 20}
        for program in ("daemon", "feeder") for host in range(PLAN.hosts)]}
        for start, _ in PLAN.calms]
    return record, samples


def grow(field, step, program="daemon", hosts=range(PLAN.hosts)):
    """By a step in each round. The thirds are four rounds apart."""
    def doctor(_, samples):
        for index, each in enumerate(samples):
            for process in each["processes"]:
                if process["program"] == program and process["host"] in hosts:
                    process[field] += index * step
    return doctor


def repair(ended):
    def doctor(record, _):
        record.faults[2] = at(100, "repair_disk", disks=[1])
        record.log += [f"  {ended} s  line 2 has repaired disk 1"] if ended else []
    return doctor


def slow_down(rank, times):
    def doctor(record, _):
        for index in (4, 5):
            record.report["tags"][calm_tag(index)]["answer_wait"][rank] *= times
    return doctor


@pytest.mark.parametrize("check, doctor", [
    (None, lambda record, samples: None),
    ("promises", lambda record, _: record.report["verdict"].update(held=False)),
    ("promises", lambda record, _: record.report["verdict"].update(late_writes=1)),
    ("promises", lambda record, _: record.report["verdict"]["promises"][0].update(judged=False)),
    ("promises", lambda record, _: record.log.append("tenured on host 3 exited with status 139")),
    ("resets", lambda record, _: record.log.append("  50.0 s  host 7 is reset by its watchdog")),
    (None, repair(ended=153.9)),
    ("repairs", repair(ended=154.1)),
    ("repairs", repair(ended=None)),
    ("recovery", lambda record, _: record.history["result"].pop()),
    ("recovery", lambda record, _: record.history["down"].append({"t": 99, "host": 7, "boot": 1})),
    ("memory", grow("kib", 65)),
    ("memory", grow("kib", 129, hosts=PLAN.busy)),
    ("memory", grow("kib", 513, hosts=[99])),
    ("memory", grow("kib", 5, program="feeder")),
    ("descriptors", grow("files", 1, hosts=[99])),
    ("descriptors", grow("files", 1, program="feeder", hosts=[99])),
    ("memory descriptors", grow("pid", 1, hosts=[9])),
    ("memory descriptors", lambda _, samples: samples.clear()),
    ("waits", slow_down("p50", 1.3)),
    ("waits", slow_down("p99", 2.1)),
    ("waits", lambda record, _: record.report["tags"][calm_tag(2)].update(granted=8)),
])
def test_each_check_can_fail(check, doctor):
    record, samples = faultless_soak()
    doctor(record, samples)
    failed = [name.split()[0] for name, (_, failures) in judge(PLAN, record, samples).items()
              if failures]
    assert failed == (check or "").split()


def test_the_workload_has_every_documented_event_and_the_lab_takes_it(bin_dir, tmp_path):
    for name in "ab":
        write_workload(Plan(hosts=16), tmp_path / name)
    text = (tmp_path / "a").read_text()
    assert text == (tmp_path / "b").read_text()

    table = (ROOT / "docs/dev/workloads.md").read_text().split("| `do` |")[1].split("\n\n")[0]
    events = [json.loads(line) for line in text.splitlines()[1:]]
    write_workload(Plan(hosts=16, changes=True), tmp_path / "changes")
    events += map(json.loads, (tmp_path / "changes").read_text().splitlines()[1:])
    assert {event["do"] for event in events} == set(re.findall(r"^\| `(\w+)`", table, re.M))
    assert {event.get("state") for event in events if event["do"] == "start_disk"} == {
        None, "empty", "snapshot"}

    (tmp_path / "history").write_text('{"ev": "end", "t": 0}\n')
    for name in "a", "changes":
        subprocess.run([bin_dir / "tenure-lab", "report", tmp_path / name, tmp_path / "history"],
                       check=True)


def test_a_sample_has_each_daemon_and_feeder(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=2) as lab:
        found = sample(lab.process.pid)
        assert {(each["program"], each["host"], each["pid"]) for each in found} == {
            (program, host, lab.host(host)["pids"][name]) for host in (0, 1)
            for program, name in (("daemon", "daemon"), ("feeder", "watchdog"))}
    assert all(each["kib"] > 0 and each["files"] > 3 for each in found)
