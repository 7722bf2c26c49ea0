"""Whether each repair ended in the time for which the resets' rule counts its disk as down."""

import math
import re

from .record import Record, Verdict
from .troubles import FENCES_TO_ADMIT


def judge_repairs(record: Record) -> Verdict:
    ends = {(int(match[2]), int(match[3])): float(match[1]) for line in record.log
            if (match := re.match(r" *([\d.]+) s +line (\d+) has repaired disk (\d+)", line))}
    allowed = FENCES_TO_ADMIT * record.timers.fence
    every_disk = range(record.cluster["disks"])
    lengths, failures = [], []
    for line, event in record.faults.items():
        if event["do"] != "repair_disk" or event["at"] + allowed > record.cluster["duration"]:
            continue
        for disk in every_disk if event["disks"] == "all" else event["disks"]:
            lengths.append(ends.get((line, disk), math.inf) - event["at"])
            if lengths[-1] > allowed:
                failures.append(f"the repair of disk {disk} at {event['at']} s had not ended "
                                f"{allowed:g} s later")
    done = {int(match[1]) for line in record.log
            if (match := re.search(r"line (\d+) has done", line))}
    failures += [f"the {event['do']} at {event['at']} s did not end"
                 for line, event in record.faults.items()
                 if event["do"] in ("replace_disk", "grow", "shrink") and line not in done]
    return [f"{len(lengths)} repairs, of up to {max(lengths, default=0):.1f} s"], failures
