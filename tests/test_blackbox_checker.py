"""The black-box checker passes a faultless record, and catches a breach of each promise."""

import re
import sys

import pytest

from conftest import ROOT

sys.path.insert(0, str(ROOT / "tools"))
from blackbox.checks.promises import PROMISES, judge, report  # noqa: E402


def faultless_record():
    """Returns events by label. Boots 1 and 2 fail at 20, and boot 3 takes the ID of boot 1."""
    events = {}

    def at(t, ev, label=None, **fields):
        events[label or len(events)] = {"ev": ev, "t": t, **fields}

    def ask(label, t, boot, lease, outcome="ok", took=0.1, wait=0, ending="release", presents=0,
            **fields):
        disk = None if lease == "leader" else 0
        at(t - took, "job", job=label, leases=[{"name": lease, "disk": disk}], wait=wait,
           ending=ending, presents=presents)
        at(t, "answer", label, job=label, boot=boot, lease=lease, asked=t - took, outcome=outcome,
           presents=presents, **fields)

    def hold(lease, generation, boot, t, end=None, **job):
        label, grant = f"{lease} {generation}", {"lease": lease, "generation": generation}
        ask(label, t, boot, lease, generation=generation, **job)
        at(t + 0.1, "write", f"{label} write", seq=int(t * 10), disk=0, **grant)
        if end:
            at(end, "ended", f"{label} end", job=label, acknowledged=1, **grant)
            at(end + 0.1, "released", f"{label} release", job=label, outcome="ok", **grant)

    def status(label, t, boot, hosts, leases=(), named=("vm",)):
        at(t, "status", label, boot=boot, asked=t - 0.1, problem=None, state="joined",
           host_id=boot, named=named, leases=list(leases), disks=[{"state": "empty"}],
           hosts=[{"id": id, "epoch": 1, "state": state} for id, state in hosts.items()])

    at(0, "run", "run", hosts=1, disks=3, timers="short")
    for boot, (joined, host_id, down) in enumerate([(1, 0, 99), (1, 1, 27), (1, 2, 27),
                                                    (35, 1, 99)]):
        at(0, "boot", boot=boot, host=boot, name=f"host-{boot}")
        at(joined, "joined", f"join {boot}", boot=boot, host_id=host_id)
        at(down, "down", f"down {boot}", boot=boot, why="reset" if down < 99 else "end",
           due=down, deadline=30)
    for kind in ("stall", "hang"):
        at(15, "ride_out", kind, kind=kind, lasted=2, boots=[0, 1])

    hold("vm", 1, 0, 2, end=3, ending="fork")
    hold("vm", 2, 1, 4, end=5, ending="die")
    hold("vm", 3, 0, 8, end=10)
    holder = {"host_id": 0, "host_name": "host-0", "generation": 3}
    ask("refusal", 9, 1, "vm", "timeout", took=0.5, wait=0.5, holder=holder)
    status("status", 9, 1, {1: "live"}, [{"name": "vm", "holder": dict(holder)}])
    at(9, "stray_release", "stray", outcome="refused")
    at(9, "refusal", "bad", expected=2, status=2)
    hold("leader", 1, 0, 2, end=3)
    hold("leader", 2, 1, 4, end=5)

    hold("guest", 1, 0, 2, end=3, ending="offer")
    at(3.05, "offered", boot=0, lease="guest", generation=1)
    ask("third", 3.08, 2, "guest", "busy")
    hold("guest", 2, 1, 4, end=5, presents=1)
    status("taken", 5.5, 0, {}, [{"name": "guest", "holder": holder | {"generation": 1},
                                  "offered": True}], named=["guest"])
    events["guest 1 release"]["t"] = 5.8
    ask("late", 6, 2, "guest", "outdated", presents=1)

    for boot in (1, 2):
        hold(f"lost-{boot}", 1, boot, 18)
        at(20, "failover", boot=boot, unanswered=boot == 2, leases=[f"lost-{boot}"])
        at(26, "expired", f"expiry {boot}", boot=boot)
        hold(f"lost-{boot}", 2, 0, 32)
    events["lost-1 1 write"]["t"] = 29
    status("obituary", 33, 0, {1: "dead"})

    for disk in (0, 1):
        at(40, "disk_fault", id=disk, disk=disk, kind="stall")
        at(43, "disk_fault_over", id=disk)
    ask("minority", 42, 0, "spare", "unavailable")
    at(50, "forgot", disk=0)
    at(70, "caught_up", "caught up", disk=0)
    at(80, "load_stopped", "stop", stuck=0)
    hold("vm", 4, 0, 90)
    status("last", 89.5, 0, {})
    status("sweep", 91, 0, {}, [{"name": "vm", "holder": holder | {"generation": 4}}])
    at(99, "end")
    return events


# The promise, the event to doctor, and its false fields.
BREACHES = [
    ("one-holder", "vm 1 end", {"t": 4.5}),
    ("generations", "vm 4", {"generation": 3}),
    ("no-interleaving", "vm 1 write", {"seq": 45}),
    ("drain", "lost-1 1 write", {"t": 32.05}),
    ("reset-first", "down 1", {"t": 32.5}),
    ("one-leader", "leader 2", {"generation": 1}),
    ("one-leader", "leader 1 end", {"t": 4.5}),
    ("majority", "minority", {"outcome": "ok", "generation": 1}),
    ("host-ids", "join 3", {"t": 26.9}),
    ("host-ids", "join 3", {"boot": 2, "host_id": 7}),
    ("stall", "expiry 1", {"t": 14}),
    ("hang", "down 0", {"t": 14}),
    ("failover", "lost-1 2", {"t": 33.1}),
    ("failover", "lost-1 2", {"outcome": "timeout"}),
    ("failover-unanswered", "lost-2 2", {"t": 34.1}),
    ("watchdog", "down 1", {"deadline": 26.9}),
    ("watchdog", "down 1", {"due": 30.1, "deadline": 40}),
    ("expiry", "lost-1 1", {"asked": 26.1, "t": 26.2}),
    ("forked-holders", "vm 1 end", {"t": 4.5}),
    ("dead-holders", "vm 2 write", {"t": 8.05}),
    ("handover", "vm 3", {"presents": 1}),
    ("handover", "late", {"outcome": "ok", "generation": 3}),
    ("offer-keeps", "third", {"outcome": "ok", "generation": 2}),
    ("outdated", "late", {"t": 3.5}),
    ("forgetting", "vm 4", {"generation": 2}),
    ("catching-up", "caught up", {"disk": 1}),
    ("recovery", "vm 4", {"outcome": "timeout"}),
    ("recovery", "run", {"hosts": 2}),
    ("recovery", "stop", {"stuck": 1}),
    ("no-crashes", "stray", {"ev": "crash"}),
    ("status-leases", "status", {"leases": []}),
    ("status-leases", "last", {"leases": [{"name": "vm", "holder": {
        "host_id": 0, "host_name": "host-0", "generation": 3}}]}),
    ("status-leases", "guest 1 release", {"t": 5.2}),
    ("no-earlier-holder", "taken", {"leases": [{"name": "guest", "holder": {
        "host_id": 0, "host_name": "host-0", "generation": 1}}]}),
    ("status-hosts", "obituary", {"t": 26.9}),
    ("named-holder", "refusal", {"holder": {"host_id": 1, "host_name": "x", "generation": 3}}),
    ("named-holder", "refusal", {"holder": {"host_id": 1, "host_name": "host-1", "generation": 2}}),
    ("named-holder", "refusal", {"holder": {"host_id": 1, "host_name": "host-1", "generation": 0}}),
    ("no-earlier-holder", "refusal", {"asked": 9.5, "t": 10, "holder": {
        "host_id": 1, "host_name": "host-1", "generation": 2}}),
    ("waits", "refusal", {"asked": 8.6}),
    ("waits", "refusal", {"outcome": "busy"}),
    ("own-releases", "stray", {"outcome": "ok"}),
    ("bad-requests", "bad", {"status": 0}),
    ("bad-requests", "expiry 1", {"ev": "left"}),
    ("disk-keeps", "vm 1 end", {"acknowledged": 2}),
    ("disk-stalls", "vm 4 write", {"t": 41}),
]


def test_a_faultless_record_passes():
    assert report(judge(faultless_record().values()))


@pytest.mark.parametrize("promise, label, lies", BREACHES)
def test_a_doctored_record_breaks_the_promise(promise, label, lies):
    events = faultless_record()
    events[label] |= lies
    assert judge(events.values())[promise].breaches


def test_a_promise_with_no_evidence_fails_the_run(capsys):
    events = faultless_record()
    del events["minority"]
    assert not report(judge(events.values()))
    assert "UNTESTED majority" in capsys.readouterr().out


def test_a_record_that_was_cut_short_is_not_judged():
    with pytest.raises(ValueError, match="whole run"):
        judge(list(faultless_record().values())[:-1])


def test_every_promise_is_documented_and_doctored():
    listed = re.findall(r"^\| `([a-z-]+)` \|", (ROOT / "docs/promises.md").read_text(), re.M)
    assert set(PROMISES) == {promise for promise, _, _ in BREACHES}
    assert list(PROMISES) == [name for name in listed if not name.startswith("-")]
