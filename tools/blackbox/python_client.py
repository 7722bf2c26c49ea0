"""Does one job on the Python package, and so on the C interface: it leads or watches elections.

play/jobs.py describes the job, its only argument.
"""

import importlib
import json
import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

tenure = importlib.import_module("tenure")  # The runner installs it.
job = json.loads(sys.argv[1]) | {"call": 1}
record = os.open(job["record"], os.O_WRONLY | os.O_APPEND)


def note(ev: str, **fields: Any) -> None:
    event = {"ev": ev, "t": time.monotonic()} | {key: job[key] for key in ("boot", "job", "call")}
    os.write(record, json.dumps(event | fields).encode() + b"\n")


def attempt(call: Callable[[], Any]) -> tuple[str, Any]:
    """Returns the outcome, and the result or the error."""
    try:
        return "ok", call()
    except tenure.Error as error:
        return type(error).__name__.lower(), error


def described(holder: Any) -> dict[str, Any]:
    return {"host_name": holder.host_name, "host_id": holder.host_id, "shared": holder.shared,
            "generation": holder.generation, "value": holder.value.decode()}


def value(number: int) -> bytes:
    return f"{job['job']}.{job['call']}:{number}:".ljust(job["value_size"], "-").encode()


def lead(client: Any, election: str) -> None:
    canceller = tenure.Canceller()
    if job["cancel_after"] is not None:
        threading.Timer(job["cancel_after"], canceller.cancel).start()
    call = {"lease": election, "presents": 0, "asked": time.monotonic()}
    outcome, result = attempt(
        lambda: client.campaign(election, value(0), wait=job["wait"], canceller=canceller))
    if outcome == "ok":
        note("answer", outcome=outcome, generation=result.term, **call)
        if job["announces"]:
            print(result.term, flush=True)
        if job["ending"] == "offer_and_resume":
            serve(client, again := take_again(client, result), again.release)
        else:
            serve(client, result, result.resign)
        return
    named = {"holder": described(result.holder)} if result.holder else {}
    note("answer", outcome=outcome, message=str(result), **call, **named)
    note("stray_release", lease=election, outcome=attempt(lambda: client.release([election]))[0])


def take_again(client: Any, first: Any) -> Any:
    """The first grant's block ends under the second grant, which it must leave alone."""
    with first:
        grant = {"lease": first.name, "generation": first.term}
        note("ended", acknowledged=0, unended=False, **grant)
        first.offer()
        note("offered", **grant)
        note("offer_ending", **grant)
        job["call"], asked = 2, time.monotonic()
        second = client.acquire(first.name, image_disks=[], presents=first.term, value=value(0),
                                wait=job["wait"])
        note("answer", outcome="ok", lease=first.name, generation=second.generation,
             presents=first.term, asked=asked)
    return second


def serve(client: Any, leadership: Any, resign: Callable[[], None]) -> None:
    grant = {"lease": leadership.name, "generation": leadership.generation}
    until, number = time.monotonic() + job["hold"], 0
    while number == 0 or time.monotonic() < until:
        number += 1
        outcome, _ = attempt(lambda: leadership.publish(value(number)))
        note("published", number=number, outcome=outcome, **grant)
        asked = time.monotonic()
        outcome, left = attempt(client.time_left)
        if outcome == "ok":
            note("time_left", asked=asked, left=left, **grant)
        time.sleep(min(0.2, job["hold"]))
    note("ended", acknowledged=0, unended=False, **grant)
    note("released", outcome=attempt(resign)[0], **grant)


def watch(client: Any, election: str) -> None:
    seen = None
    while True:
        outcome, leader = attempt(lambda: client.next_leader(election, seen))
        if outcome == "ok":
            seen = leader
            note("heard", lease=election, holder=leader and described(leader))
        else:
            time.sleep(0.2)


def main() -> None:
    while (connection := attempt(tenure.Client))[0] != "ok":
        time.sleep(0.2)
    for lease in job["leases"]:
        threading.Thread(target=watch if job["via"] == "watch" else lead,
                         args=(connection[1], lease["name"])).start()


threading.excepthook = lambda failure: note("crash", error=repr(failure.exc_value))
main()
