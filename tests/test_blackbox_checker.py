"""The black-box checker passes a faultless record, and catches a breach of each promise."""

import re
import sys

import pytest

from conftest import ROOT

sys.path.insert(0, str(ROOT / "tools"))
from blackbox.checks.history import History, Verdict  # noqa: E402
from blackbox.checks.promises import PROMISES, judge, report  # noqa: E402
from blackbox.checks.states import holders_processes  # noqa: E402

OUTCOMES = ["no-orphans", "sharing", "writers-turn", "all-or-none", "python", "share-handover",
            "kept-offers", "lone-survivor", "bad-sectors", "minority", "taken-once", "offers-end",
            "no-starvation"]


def faultless_record():
    """Returns events by label. Boots 1 and 2 fail at 20, and boot 3 takes the ID of boot 1."""
    events = {}

    def at(t, ev, label=None, **fields):
        events[label or len(events)] = {"ev": ev, "t": t, "call": 1, **fields}

    def ask(label, t, boot, lease, outcome="ok", took=0.1, wait=0, ending="release", presents=0,
            job=(), **fields):
        disk = None if lease == "leader" or label == "reserved" else 0
        at(t - took, "job", f"{label} job", job=label, boot=boot,
           leases=[{"name": lease, "disk": disk, "election": lease == "scribe"}],
           wait=wait, ending=ending, presents=presents, **{"expects": "ok", **dict(job)})
        at(t, "answer", label, job=label, boot=boot, lease=lease, asked=t - took, outcome=outcome,
           presents=presents, **fields)

    def hold(lease, generation, boot, t, end=None, label=None, **options):
        label, grant = label or f"{lease} {generation}", {"lease": lease, "generation": generation}
        ask(label, t, boot, lease, generation=generation, **options)
        at(t + 0.1, "write", f"{label} write", seq=int(t * 10), disk=0, **grant)
        if end:
            at(end, "ended", f"{label} end", job=label, acknowledged=1, unended=False, **grant)
            at(end + 0.1, "released", f"{label} release", job=label, outcome="ok", **grant)

    def status(label, t, boot, hosts, leases=(), named=("vm",), ev="status"):
        at(t, ev, label, boot=boot, asked=t - 0.1, problem=None, state="joined", host_ids=8,
           status=0, host_id=boot, named=named, leases=list(leases), disks=[{"state": "empty"}],
           hosts=[{"id": id, "epoch": 1, "state": state}
                  for id, state in ({boot: "live"} | hosts).items()])

    at(0, "run", "run", hosts=1, disks=3, timers="short", cgroups=True, traps=True, devices=True)
    for boot, (joined, host_id, down) in enumerate([(1, 0, 99), (1, 1, 27), (1, 2, 27),
                                                    (35, 1, 99), (115, 0, 130)]):
        at(0, "boot", boot=boot, host=boot, name=f"host-{boot}")
        at(joined, "joined", f"join {boot}", boot=boot, host_id=host_id)
        at(down, "down", f"down {boot}", boot=boot, why="reset" if down < 99 else "end",
           due=down, deadline=30 if down < 99 else down + 5)
    for kind in ("stall", "cut", "lost-answers", "held-writes", "slow-disks", "narrow-disks",
                 "hang", "restart"):
        at(15, "ride_out", kind, kind=kind, lasted=2, boots=[0, 1])

    hold("vm", 1, 0, 1.5, end=2, ending="fork")
    hold("vm", 2, 1, 4, end=5, ending="die")
    events["vm 2 end"]["unended"] = True
    hold("vm", 3, 0, 8, end=10, job={"freezes": 1})
    holder = {"host_id": 0, "host_name": "host-0", "generation": 3}
    ask("refusal", 9, 1, "vm", "timeout", took=0.5, wait=0.5, holder=holder)
    status("status", 9, 1, {1: "live"},
           [{"name": "vm", "state": "held", "holder": holder | {"pid": 77}}])
    status("who", 9, 1, {}, [{"name": "vm", "holder": holder, "readers": []}], ev="who")
    nobody = {"name": "vm", "holder": None, "readers": []}
    status("draining", 6, 1, {}, [nobody | {"waits_for": "disk 0", "state": "draining"}], ev="who")
    events["draining"]["status"] = 3
    status("no leader", 6, 1, {}, [nobody | {"name": "leader"}], ["leader"], ev="who")
    events["no leader"]["status"] = 1
    at(7, "job_process", "process", job="vm 3", pid=77)
    at(9, "stray_release", "stray", outcome="refused")
    at(9, "refusal", "bad", expected=2, status=2)
    hold("leader", 1, 0, 2, end=3)
    hold("leader", 2, 1, 4, end=5)

    hold("guest", 1, 0, 2, end=3, ending="offer")
    at(3.05, "offered", "offered", boot=0, job="guest 1", lease="guest", generation=1)
    ask("third", 3.08, 2, "guest", "busy")
    offer = {"name": "guest", "holder": holder | {"generation": 1}, "offered": True}
    status("on offer", 3.5, 1, {}, [offer], ["guest"])
    hold("guest", 2, 1, 4, end=5, presents=1)
    status("taken", 5.5, 0, {}, [offer], ["guest"])
    events["guest 1 release"]["t"] = 5.8
    ask("late", 6, 2, "guest", "outdated", presents=1)

    for boot in (1, 2):
        hold(f"lost-{boot}", 1, boot, 18)
        at(20, "failover", boot=boot, unanswered=boot == 2, leases=[f"lost-{boot}"])
        if boot == 1:
            at(20, "failover", boot=boot, how="silent", leases=["lost-1"])
        at(20, "freeze", f"cause {boot}", boot=boot, part="daemon", seconds=6)
        at(26, "expired", f"expiry {boot}", boot=boot)
        hold(f"lost-{boot}", 2, 0, 32)
    events["lost-1 1 write"]["t"] = 29
    events["lost-2 1 job"]["notice"] = 2
    at(24, "warned", "warning", job="lost-2 1", outcome="ok")
    at(26, "beat", "beat", job="lost-2 1")
    events["down 2"]["t"] = 28
    lost = {"name": "lost-1", "holder": {"host_id": 1, "host_name": "host-1", "generation": 1}}
    status("not yet dead", 29, 0, {}, [lost], ["lost-1"])
    status("obituary", 33, 0, {1: "dead"})

    hold("spoken for", 1, 1, 18)
    events["spoken for 1 write"]["t"] = 34
    ask("reserved", 30.5, 0, "spoken for", generation=2)
    at(31, "ended", job="reserved", lease="spoken for", acknowledged=0, unended=False)
    hold("spoken for", 3, 0, 36, end=37, job={"proves": "reservations"})
    hold("scribe", 1, 0, 2, end=3)
    events["scribe 1 end"]["unended"] = True
    events["scribe 1 write"] |= {"t": 4, "seq": 40}
    hold("scribe", 2, 1, 6, end=7)
    status("undrained", 3.5, 1, {}, [{"name": "scribe", "state": "draining"}], ["scribe"])
    hold("again", 1, 0, 2, end=3)
    hold("again", 2, 0, 4, end=5, presents=1, job={"via": "python"})
    hold("again", 3, 1, 6, end=7)

    for disk in (0, 1):
        at(40, "disk_fault", id=disk, disk=disk, kind="stall")
        at(43, "disk_fault_over", id=disk)
    ask("no majority", 42, 0, "spare", "unavailable")
    at(50, "forgot", disk=0, empty=False)
    at(60, "blank", "blank", disk=0, blocks=0)
    at(70, "caught_up", "caught up", disk=0)
    at(72, "mended", "mended", bad=[])
    at(75, "twin", "twin", untouched=True)
    at(76, "sick_disk", "sick", health="degraded", state="failing", not_ok=True)
    at(20, "slow_failover", "slow failover", lease="lost-1")
    at(0, "boot", boot=5, host=5, name="stray")
    at(78, "down", boot=5, why="power", deadline=None)
    ask("on snapshots", 77, 5, "spare", "unavailable")
    at(78, "on_snapshots", "snapshots", boot=5, copies=2, states=["unshared", "unshared", "ok"],
       others=[0])
    at(80, "load_stopped", "stop", stuck=0)
    hold("vm", 4, 0, 90, job={"proves": "recovery"})
    status("last", 89.5, 0, {})
    status("sweep", 91, 0, {}, [{"name": "vm", "holder": holder | {"generation": 4}}])

    for lease, sheds in (("unmarked", "mark"), ("moved", "cgroup")):
        hold(lease, 1, 0, 1.5, end=2, ending="fork", job={"sheds": sheds})
        at(1.7, "shed", job=f"{lease} 1")
        hold(lease, 2, 1, 4, end=5)
    hold("cached", 1, 0, 2, end=3, job={"leaves_in": "cache"})
    events["cached 1 write"]["t"] = 7
    hold("cached", 2, 1, 8, end=9)
    for lease in ("given up", "given away"):
        hold(lease, 1, 0, 2, end=3, job={"leaves_in": "cache", "proves": "released-writes"})
        events[f"{lease} 1 write"]["t"] = 7
        events[f"{lease} 1 release"]["t"] = 7.5
        hold(lease, 2, 1, 8, end=9, job={"proves": "released-writes"})
    at(7.2, "offered", "late offer", boot=0, job="given away 1", lease="given away", generation=1)
    at(7.3, "offer_ending", job="given away 1")
    at(2, "disk_fault", id="device", disk=0, kind="cut", hosts=[9])
    at(7, "disk_fault_over", id="device")
    hold("beside", 1, 0, 3, end=4, job={"proves": "bystanders"})
    at(9, "cached_page", "page", before="old", after="new")
    at(61, "early_repair", "early repair", status=2, blocks=0)
    at(20, "storm", "storm", boot=1, leases=["lost-1"])
    ask("storms", 33, 0, "raced for", "busy", job={"proves": "storms", "expects": "busy"})
    for promise in OUTCOMES:
        ask(promise, 7, 0, f"for {promise}", "busy", job={"proves": promise, "expects": "busy"})

    # Boot 0 is upgraded under a leader, whom boot 1 watches.
    hold("office", 1, 0, 10, end=15, job={"value_size": 14, "proves": "watches"})
    leader = holder | {"generation": 1, "value": "office 1.1:1:-"}
    at(9, "job", job="watcher", boot=1, via="watch", leases=[{"name": "office"}], presents=0)
    for label, t, value in (("heard", 10.2, "office 1.1:0:-"), ("news", 11.2, leader["value"])):
        at(t, "heard", label, job="watcher", boot=1, lease="office",
           holder=leader | {"value": value})
    at(15.3, "heard", "vacancy", job="watcher", boot=1, lease="office", holder=None)
    at(11, "published", "published", job="office 1", number=1, outcome="ok")
    at(11, "time_left", "time left", job="office 1", lease="office", asked=11, left=5)
    at(11.95, "resumed", "resumed", boot=0, host_id=0)
    at(12, "upgrade", "upgrade", boot=0, asked=11.9, expected=0, status=0, runs="new")
    for label, t, ev in (("before", 11.5, "status"), ("after", 13, "status"),
                         ("outside", 13, "outside_status")):
        status(label, t, 0, {0: "live"}, [{"name": "office", "holder": leader}], ["office"], ev)
    hold("office", 2, 1, 15.5, end=16)

    # The generations of readers on two hosts are in no order.
    share = {"shared": True}
    hold("base", 1, 0, 2, end=3)
    hold("base", 3, 0, 4, end=7, job=share)
    hold("base", 3, 0, 4.5, end=7, label="neighbour", job=share)
    hold("base", 2, 1, 5, end=6, presents=3, job=share)
    status("readers", 4.3, 2, {}, [{"name": "base", "readers": [holder]}], ["base"])
    hold("base", 4, 1, 8, end=9)

    at(112, "maintained", "maintained", began=99.5, took=12, status=0, hosts=6)
    hold("vm", 5, 4, 116, job={"proves": "maintenance"})
    status("maintained status", 117, 4, {}, named=["spare"])
    at(130, "end")
    return events


LEADER = {"host_id": 0, "host_name": "host-0", "generation": 1, "value": ""}
# The promise, the event to doctor, and its false fields.
BREACHES = [
    ("one-holder", "vm 1 end", {"t": 4.5}),
    ("generations", "vm 4", {"generation": 3}),
    ("no-interleaving", "vm 1 write", {"seq": 45}),
    ("drain", "lost-1 1 write", {"t": 32.05}),
    ("reset-first", "down 1", {"t": 32.5}),
    ("one-leader", "leader 2", {"generation": 1}),
    ("one-leader", "leader 1 end", {"t": 4.5}),
    ("majority", "no majority", {"outcome": "ok", "generation": 1}),
    ("host-ids", "join 3", {"t": 26.9}),
    ("host-ids", "join 3", {"boot": 2, "host_id": 7}),
    ("stall", "expiry 1", {"t": 14}),
    ("cut", "expiry 1", {"t": 14}),
    ("hang", "down 0", {"t": 14}),
    ("failover", "lost-1 2", {"t": 33.1}),
    ("failover", "lost-1 2", {"outcome": "timeout"}),
    ("failover-minority", "lost-1 2", {"t": 33.1}),
    ("failover-unanswered", "lost-1 2", {"t": 34.1}),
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
    ("cgroup-holders", "unmarked 1 end", {"t": 4.5}),
    ("marked-holders", "moved 1 end", {"t": 4.5}),
    ("resume", "expiry 1", {"t": 14}),
    ("watchdog", "upgrade", {"ev": "part_killed", "part": "daemon", "away": 6}),
    ("watchdog", "upgrade", {"ev": "part_killed", "part": "feeder", "away": 0}),
    ("host-ids", "upgrade", {"ev": "resumed", "host_id": 7}),
    ("upgrade", "upgrade", {"runs": "old"}),
    ("upgrade", "upgrade", {"status": 69}),
    ("upgrade", "resumed", {"t": 11}),
    ("upgrade", "upgrade", {"expected": 69}),
    ("same-identity", "after", {"hosts": [{"id": 0, "epoch": 2, "state": "live"}]}),
    ("kept-leases", "office 1 release", {"outcome": "refused"}),
    *((promise, promise, {"outcome": "timeout"}) for promise in OUTCOMES),
    ("no-orphans", "no-orphans", {"ev": "lost"}),
    ("readers-or-writer", "base 3 end", {"t": 8.5}),
    ("readers-or-writer", "base 1 end", {"t": 4.2}),
    ("share-generations", "base 2", {"generation": 4}),
    ("share-generations", "base 2", {"generation": 1}),
    ("share-generations", "neighbour", {"generation": 2}),
    ("no-interleaving", "base 2 write", {"seq": 85}),
    ("no-interleaving", "base 1 write", {"seq": 42}),
    ("share-handover", "base 2", {"presents": 1}),
    ("status-readers", "readers", {"leases": []}),
    ("values", "news", {"holder": LEADER | {"value": "office 2.1:1:-"}}),
    ("values", "news", {"holder": LEADER | {"value": "office 1.1:1:"}}),
    ("fresh-values", "published", {"number": 2}),
    ("fresh-values", "after", {"leases": [{"name": "office", "holder": LEADER}]}),
    ("watch-order", "heard", {"t": 11.3}),
    ("watch-order", "heard", {"holder": LEADER | {"generation": 2, "host_id": 1}}),
    ("watches", "office 1", {"t": 6, "asked": 9.5}),
    ("watches", "vacancy", {"t": 19.2}),
    ("time-left", "expiry 1", {"boot": 0, "t": 15.9}),
    ("time-left", "office 2", {"t": 14}),
    ("status-from-disks", "outside", {"leases": []}),
    ("maintenance", "maintained", {"status": 69}),
    ("maintenance", "maintained status", {"host_ids": 4}),
    ("maintenance", "vm 5", {"generation": 4}),
    ("maintenance", "vm 5", {"outcome": "timeout"}),
    ("maintenance", "down 3", {"t": 113}),
    ("maintenance", "join 4", {"t": 105}),
    ("maintenance", "maintained", {"took": 11}),
    ("maintenance", "maintained status", {"host_ids": 6}),
    ("maintenance", "down 3", {"deadline": 111}),
    ("maintenance", "join 4", {"t": 111.9}),
    ("fence-time", "lost-1 2", {"t": 29.9}),
    ("fence-time", "join 3", {"t": 31.9}),
    ("drain-time", "lost-1 2", {"t": 31.9}),
    ("drain-time", "vm 3", {"t": 6.9}),
    ("drain-time", "vm 2", {"t": 3.9}),
    ("needless-resets", "cause 1", {"boot": 2}),
    ("needless-resets", "cause 1", {"t": 13}),
    ("killed-at-expiry", "beat", {"t": 26.6}),
    ("killed-at-expiry", "beat", {"t": 25.4}),
    ("loss-notice", "warning", {"t": 24.6}),
    ("loss-notice", "warning", {"t": 22}),
    ("loss-notice", "warning", {"outcome": "disconnected"}),
    ("bad-sectors", "mended", {"bad": [{"sector": 0}]}),
    ("foreign-disks", "twin", {"untouched": False}),
    ("who", "who", {"leases": [], "status": 0}),
    ("who", "who", {"status": 1}),
    ("who", "no leader", {"status": 0}),
    ("who", "draining", {"status": 1}),
    ("who", "draining", {"status": 0}),
    ("frozen-winners", "status", {"leases": []}),
    ("status-leases", "not yet dead", {"leases": []}),
    ("status-leases", "on offer", {"leases": []}),
    ("status-leases", "status", {"leases": [{"name": "vm", "holder": LEADER | {"generation": 9}}]}),
    ("status-leases", "status", {"leases": [
        {"name": "vm", "holder": LEADER | {"generation": 3}, "offered": True}]}),
    ("status-hosts", "obituary", {"t": 29.9}),
    ("named-holder", "refusal", {"holder": {"host_id": 2, "host_name": "host-2", "generation": 9}}),
    ("outdated", "guest 2", {"outcome": "outdated"}),
    ("watch-order", "news", {"holder": None}),
    ("kernel-writes", "cached 1 write", {"t": 8.05}),
    ("reservations", "spoken for 1 write", {"t": 36.05}),
    ("drain", "spoken for 1 write", {"t": 36.05}),
    ("drain-time", "spoken for 3", {"t": 31.9}),
    ("leaders-writes", "scribe 1 write", {"t": 6.05}),
    ("no-interleaving", "scribe 1 write", {"seq": 62}),
    ("drain-time", "scribe 2", {"t": 4.9}),
    ("one-leader", "scribe 2", {"generation": 1}),
    ("lost-answers", "expiry 1", {"t": 14}),
    ("later-grants", "again 3", {"t": 4.9}),
    ("later-grants", "again 2 release", {"outcome": "refused"}),
    ("held-writes", "expiry 1", {"t": 14}),
    ("slow-disks", "expiry 1", {"t": 14}),
    ("slow-failover", "lost-1 2", {"t": 43}),
    ("slow-failover", "lost-1 2", {"outcome": "timeout"}),
    ("health", "sick", {"health": "healthy"}),
    ("health", "sick", {"state": "ok"}),
    ("health", "sick", {"not_ok": False}),
    ("unshared", "on snapshots", {"outcome": "ok", "generation": 1}),
    ("unshared", "snapshots", {"states": ["unshared", "ok", "ok"]}),
    ("unshared", "snapshots", {"others": [1]}),
    ("lease-states", "status", {"leases": [{"name": "vm", "state": "draining"}]}),
    ("lease-states", "undrained", {"leases": [{"name": "scribe", "state": "free"}]}),
    ("lease-states", "undrained", {"leases": [
        {"name": "scribe", "state": "held", "image_disks": [0],
         "holder": LEADER | {"generation": 2}}]}),
    ("holder-pids", "process", {"pid": 78}),
    ("holder-pids", "status", {"leases": [
        {"name": "vm", "state": "held", "holder": LEADER | {"generation": 3}}]}),
    ("blank-disks", "blank", {"blocks": 8}),
    ("narrow-disks", "expiry 1", {"t": 14}),
    ("storms", "storm", {"t": 18.9}),
    ("storms", "storms", {"outcome": "timeout"}),
    ("released-writes", "given up 1 release", {"t": 6.9}),
    ("released-writes", "late offer", {"t": 6.9}),
    ("released-writes", "given up 2", {"t": 6.9}),
    ("released-writes", "given away 2", {"outcome": "outdated"}),
    ("bystanders", "beside 1 release", {"t": 6.9}),
    ("bystanders", "beside 1 release", {"outcome": "unavailable"}),
    ("fresh-pages", "page", {"after": "old"}),
    ("early-repair", "early repair", {"status": 0}),
    ("early-repair", "early repair", {"blocks": 8}),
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
    del events["no majority"]
    assert not report(judge(events.values()))
    assert "UNTESTED majority" in capsys.readouterr().out


@pytest.mark.parametrize("host_id, generation, shown", [(0, 3, True), (0, 2, False), (1, 3, False)])
def test_a_holder_may_be_shown_as_a_claimant(host_id, generation, shown):
    events = faultless_record()
    events["status"]["leases"] = [{"name": "vm", "holder": None, "claimants": [
        {"host_id": host_id, "host_name": f"host-{host_id}", "generation": generation}]}]
    assert bool(judge(events.values())["status-leases"].breaches) != shown


@pytest.mark.parametrize("returned, asked, excused", [(5.6, 4.9, True), (4.8, 4.9, False),
                                                      (5.6, 5.4, False)])
def test_a_giver_is_shown_as_holder_only_while_its_offer_may_be_held_up(returned, asked, excused):
    events = faultless_record()
    events["offered"]["t"] = returned
    events["taken"] |= {"asked": asked, "leases": [{"name": "guest", "holder": LEADER}]}
    assert bool(judge(events.values())["no-earlier-holder"].breaches) != excused


@pytest.mark.parametrize("joined, too_soon", [(31.9, True), (32, False)])
def test_an_id_that_was_left_waits_for_the_same_deadline(joined, too_soon):
    events = faultless_record()
    events["expiry 1"]["ev"] = "left"
    events["join 3"]["t"] = joined
    assert bool(judge(events.values())["fence-time"].breaches) == too_soon


@pytest.mark.parametrize("boot, presented, outcome, asked, excused", [
    (3, 40, "ok", 64, True), (3, 40, "ok", 66, False), (3, 40, "outdated", 46, False),
    (3, 40, None, 64, True), (3, 40, None, 66, False), (0, 40, "ok", 46, False),
    # Boot 3 joins at 35 with the ID of boot 1, which last renewed at 20.
    (1, 10, "ok", 59, True), (1, 10, "ok", 61, False), (1, -10, "ok", 46, False),
    (1, 10, "outdated", 46, False), (1, 21, "unavailable", 46, True), (2, 10, "ok", 46, False)])
def test_a_pid_may_be_missing_only_while_an_offer_may_show_as_taken(boot, presented, outcome, asked,
                                                                    excused):
    def job(name, boot, t, presents, outcome, generation):
        common = {"job": name, "boot": boot, "t": t, "presents": presents, "call": 1}
        yield common | {"ev": "job", "leases": [{"name": "moved", "disk": 0}], "wait": 0}
        if outcome:
            yield common | {"ev": "answer", "lease": "moved", "asked": t, "outcome": outcome,
                            "generation": generation}

    holder = {"host_id": 1, "host_name": "host-3", "generation": 3}
    verdict = Verdict()
    holders_processes(History([
        *faultless_record().values(), *job("presenter", boot, presented, 1, outcome, 2),
        *job("holder", 3, 45, 0, "ok", 3),
        {"ev": "job_process", "t": 45, "job": "holder", "pid": 9},
        {"ev": "who", "t": asked, "asked": asked,
         "leases": [{"name": "moved", "state": "held", "holder": holder}]}]), verdict)
    assert bool(verdict.breaches) != excused


def test_only_a_run_without_traps_may_skip_them():
    events = [event for event in faultless_record().values() if event["ev"] != "beat"]
    assert not report(judge(events))
    events[0]["traps"] = False
    assert report(judge(events))


def test_only_a_machine_without_cgroups_may_skip_them():
    events = [event for event in faultless_record().values() if event["ev"] != "shed"]
    assert not report(judge(events))
    events[0]["cgroups"] = False
    assert report(judge(events))


def test_a_record_that_was_cut_short_is_not_judged():
    with pytest.raises(ValueError, match="whole run"):
        judge(list(faultless_record().values())[:-1])


def test_every_promise_is_documented_and_doctored():
    listed = re.findall(r"^\| `([a-z-]+)` \|", (ROOT / "docs/dev/black-box.md").read_text(), re.M)
    assert set(PROMISES) == {promise for promise, _, _ in BREACHES}
    assert list(PROMISES) == [name for name in listed if not name.startswith("-")]
