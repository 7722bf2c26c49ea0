"""The stand-in disk's own promises, on which the other checks rest."""

from collections import Counter

from .history import History, Verdict


def acknowledged_writes(history: History, verdict: Verdict) -> None:
    landed = Counter((write["lease"], write["generation"]) for write in history["write"])
    for hold in history.all_holds():
        if hold.acknowledged:
            verdict.expect(landed[hold.lease, hold.generation] >= hold.acknowledged,
                           "the disk lost writes of", hold)


def stalls_hold_writes(history: History, verdict: Verdict) -> None:
    for fault in history.disk_faults:
        if fault["kind"] in ("stall", "crashed"):
            landed = [write for write in history["write"]
                      if write["disk"] == fault["disk"] and fault["t"] < write["t"] < fault["over"]]
            verdict.expect(not landed, landed[:1], "landed during", fault)
