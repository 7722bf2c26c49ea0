#!/usr/bin/python3
"""Stands in for virsh, for `tenure drain` and `tenure park` on the guests of tenure-lab-guests.

$TENURE_LIBVIRT_ROOT is this boot's folder, and the URI lab://host-3 is that host's latest.
"""

import json
import os
import sys
import time
from pathlib import Path
from typing import Any

HERE = Path(os.environ.get("TENURE_LIBVIRT_ROOT", ""))


def folder_of(uri: str) -> Path:
    if not uri.startswith("lab://"):
        return HERE
    boots = HERE.parent.glob(f"host{uri.rpartition('-')[2]}.*")
    return max(boots, key=lambda boot: int(boot.suffix[1:]))


def records(folder: Path) -> list[dict[str, Any]]:
    *lines, _ = (folder / "tenure-lab-guests.out").read_text().split("\n")
    return [json.loads(line) for line in lines]


def carry_out(folder: Path, order: str, ends: set[str]) -> dict[str, Any]:
    """Returns the guest's next record of those kinds."""
    seen = len(records(folder))
    (folder / "orders").write_text(order + "\n")
    for _ in range(150):
        for record in records(folder)[seen:]:
            if record["guest"] == order.split()[1] and record["ev"] in ends:
                return record
        time.sleep(0.1)
    sys.exit(f"error: no answer to {order}")


def main(words: list[str]) -> None:
    def option(name: str) -> str:
        return words[words.index(name) + 1]

    folder = folder_of(option("--connect"))
    if "list" in words and "--persistent" not in words:
        last = {record["guest"]: record["ev"] for record in records(folder)
                if record["ev"] in ("create", "start", "arrive", "land", "ended")}
        print(*(name for name, event in last.items() if event != "ended" and "vm-" in name))
    elif "shutdown" in words:
        (folder / "orders").write_text(f"halt {option('--domain')}\n")
    elif "migrate" in words:
        sent = carry_out(folder, f"send {option('--domain')}", {"sent"})
        order = "land {guest} {generation} {version}".format(**sent)
        end = carry_out(folder_of(option("--desturi")), order, {"defined", "refused"})
        if end["ev"] != "defined":
            sys.exit("error: the other host was refused its lease")
    elif "list" not in words:
        sys.exit("error: the lab has no such command")


if __name__ == "__main__":
    main(sys.argv[1:])
