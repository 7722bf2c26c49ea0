"""Kills two hosts of a real cluster, and shows their guests coming back on the others."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

BUILD = Path(os.environ.get("TENURE_BUILD", Path(__file__).resolve().parent.parent / "build"))
OUT = Path(sys.argv[1]) if len(sys.argv) > 1 else BUILD / "demo"
IMAGES = OUT / "images"

INTRODUCTION = """
Three disks and four hosts, all real processes. The hosts share the disks, and no network.
Each runs tenured and tenure-ha. To be quick, the fence time is 10 s.
A guest here is a loop that writes its host's number to its image, four times a second.
"""
CLUSTER = {"hosts": 4, "timers": {"renew": 1, "fence": 10},
           "disk": {"latency_ms": 0.5, "jitter_ms": 0.2}}
# The host and the priority of each.
GUESTS = {"db": (0, 10), "web": (0, 0), "build": (0, 0), "mail": (1, 0)}

# A guest's definition is its image's path.
LOOP = 'while echo "$HOST" >>"$0"; do sleep 0.25; done'
START = f"""read -r image
tenure run "$TENURE_LEASE" -- sh -c '{LOOP}' "$image" &
sleep 1"""


def lab(verb: str, *words: str) -> str:
    return subprocess.check_output(["tenure-lab", verb, OUT, *words], text=True)


def spawn(host: int, *command: str | Path) -> subprocess.Popen[bytes]:
    with open(OUT / f"host{host}.log", "a") as log:
        return subprocess.Popen(["tenure-lab", "exec", OUT, str(host), "--", *command], stderr=log,
                                env={**os.environ, "HOST": str(host)})


def writers(guest: str) -> list[tuple[int, int]]:
    """Each unbroken run of one host's writes to its image, and their number."""
    lines = (IMAGES / guest).read_text().split()
    return [(int(host), len(list(run))) for host, run in itertools.groupby(lines)]


def await_that(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"The demo is stuck. See the logs in {OUT}.")
        time.sleep(0.05)


def start_guests() -> dict[str, subprocess.Popen[bytes]]:
    settings = OUT / "tenure.toml"
    settings.write_text(f"[ha]\nstart = {json.dumps(['/bin/sh', '-c', START])}\n")
    for host in range(4):
        spawn(host, "tenure-ha", "--config", settings)
    guests = {}
    for guest, (host, priority) in GUESTS.items():
        image, definition = IMAGES / guest, IMAGES / f"{guest}.definition"
        image.touch()
        definition.write_text(f"{image}\n")
        guests[guest] = spawn(host, "tenure", "run", guest, "--definition", definition,
                              f"--priority={priority}", "--", "sh", "-c", LOOP, image)
    await_that(lambda: all(map(writers, GUESTS)))
    time.sleep(1)
    return guests


def tell_the_story() -> None:
    guests = start_guests()
    began = time.monotonic()

    def say(what: str) -> None:
        print(f"{time.monotonic() - began:5.1f} s  {what}", flush=True)

    def await_guests_of(host: int) -> None:
        lost = [guest for guest in guests if GUESTS[guest][0] == host]
        for guest in lost:
            await_that(lambda: writers(guest)[-1][0] != host)
            say(f'"{guest}" runs again, on host {writers(guest)[-1][0]}')

    say('host 0 runs "db", "web" and "build", and host 1 runs "mail"')
    guests["build"].terminate()
    guests.pop("build").wait()
    await_that(lambda: json.loads(lab("exec", "3", "--", "tenure", "status", "--json", "build"))
               ["leases"][0]["state"] == "free")
    say('"build" is stopped on purpose')
    lab("exec", "3", "--", "tenure", "cordon", "host-1")
    say("host 1 is cordoned: it keeps its guest, and takes no more")

    lab("do", json.dumps({"do": "kill_host", "hosts": [0]}))
    say("host 0 loses power")
    await_guests_of(0)

    lab("do", json.dumps({"do": "cut", "hosts": [1], "disks": [1, 2], "for": 600}))
    say('host 1 is cut off from two disks, while "mail" goes on writing')
    await_that(lambda: not json.loads(lab("status"))["hosts"][1]["up"])
    say("host 1 is reset by its watchdog")
    await_guests_of(1)
    time.sleep(1)


def main() -> int:
    os.environ["PATH"] = f"{BUILD / 'bin'}:{os.environ['PATH']}"
    shutil.rmtree(IMAGES, ignore_errors=True)
    IMAGES.mkdir(parents=True)
    print(INTRODUCTION, flush=True)
    with open(OUT / "lab.log", "w") as log:
        cluster = subprocess.Popen(["tenure-lab", "up", json.dumps(CLUSTER), "--out", OUT],
                                   stdout=subprocess.PIPE, stderr=log, text=True)
    try:
        if not any(line.startswith("ready") for line in cluster.stdout or []):
            sys.exit(f"The cluster did not start. See {OUT / 'lab.log'}.")
        tell_the_story()
    finally:
        cluster.send_signal(signal.SIGINT)
        cluster.communicate()

    print("\nWhat is in the images:")
    for guest in GUESTS:
        print(f"{guest:>7}  " + ", and then ".join(f"{count} writes from host {host}"
                                                   for host, count in writers(guest)))
    if any(len(writers(guest)) != (1 if guest == "build" else 2) for guest in GUESTS):
        sys.exit("\nThat is wrong: some guest ran twice, or after it was stopped.")
    print(f"\nEach lost guest came back once, and no image had two writers. The logs are in {OUT}.")
    return cluster.returncode


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(2)
