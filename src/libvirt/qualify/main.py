#!/usr/bin/python3 -BEs
"""What `tenure libvirt qualify` runs: it tries the guards on one build, and records the result.

Usage: main.py FOLDER_OF_PROGRAMS LIBRARY RELEASE RECORD text|json
"""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any, NoReturn

import hosts
import names
import trials

# The trials see no process, network or device of this host's, and write only to memory. So the
# kernel removes all of it once this program has ended, however it ends. This host's unmounts reach
# the trials, which would otherwise keep a pool mounted.
APART = ["setpriv", "--pdeathsig", "KILL", "unshare", "--mount", "--propagation", "slave", "--net",
         "--ipc", "--uts", "--pid", "--mount-proc", "--fork", "--kill-child"]
NEEDS = ["libvirtd", "virsh", "qemu-img", "qemu-nbd", "ip", "nsenter", "setpriv", "unshare"]
PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
WORDS = {"guarded": "guarded", "breached": "NOT GUARDED", "unproven": "could not be shown"}

programs, library, record = (Path(sys.argv[n]) for n in (1, 2, 4))
release, style = sys.argv[3], sys.argv[5]


def give_up(why: str) -> NoReturn:
    why = f"libvirt {release} could not be tried: {why}"
    error: dict[str, Any] = {"event": "error", "message": why, "code": "refused", "lease": None,
                             "holder": None, "disks": []}
    print(json.dumps(error) if style == "json" else f"tenure: {why}", file=sys.stderr)
    sys.exit(2)


def try_apart() -> list[trials.Result]:
    done = subprocess.run([*APART, *sys.argv[:5], "apart"], env={"PATH": PATH, "LANG": "C.UTF-8"},
                          stdin=subprocess.DEVNULL, capture_output=True, text=True,
                          start_new_session=True)
    if done.returncode != 0:
        give_up(done.stderr.strip().rpartition("\n")[2] or "the trials were killed")
    return [trials.Result(*result) for result in json.loads(done.stdout)]


def write_record(lines: list[str]) -> None:
    """A crash leaves the old record or the new. One that was cut short would refuse too little."""
    os.umask(0o022)
    record.parent.mkdir(parents=True, exist_ok=True)
    with open(record.with_name(f".{os.getpid()}"), "w") as file:
        print(*lines, sep="\n", file=file, flush=True)
        os.fsync(file.fileno())
    os.rename(file.name, record)


def qualify() -> int:
    if lacking := [name for name in NEEDS if not shutil.which(name)]:
        give_up(f"install {' and '.join(lacking)}")
    unknown = names.unknown()
    amiss = ", ".join(names.mismatches(library, hosts.preload_beside(programs)))
    results = [trials.Result("functions", "breached", amiss, [])] if amiss else try_apart()
    breached = [result.name for result in results if result.outcome == "breached"]
    unproven = [result for result in results if result.outcome == "unproven"]
    refused = sorted({*unknown, *(call for result in unproven for call in result.calls)})
    is_qualified = not breached and all(result.calls for result in unproven)
    # A guest that did not start shows nothing about the build: the host may have been too busy.
    is_recorded = is_qualified or bool(breached)
    if is_recorded:
        write_record([release, f"not guarded: {', '.join(breached)}"] if breached else
                     [release, "qualified", *refused])

    shown = [names.as_shown(name) for name in refused]
    if style == "json":
        print(json.dumps({
            "release": release, "qualified": is_qualified, "refused": shown,
            "record": str(record) if is_recorded else None,
            "trials": [{"name": result.name, "outcome": result.outcome,
                        "reason": result.reason or None} for result in results]}))
        return 0 if is_qualified else 1
    for result in results:
        print(f"{result.name}: {WORDS[result.outcome]}{': ' * bool(result.reason)}{result.reason}")
    if is_qualified:
        print(f"libvirt {release} is qualified, from libvirtd's next start on.")
        if shown:
            print(f"These will be refused: {', '.join(shown)}")
    elif breached:
        print(f"libvirt {release} is not qualified. From its next start, libvirtd starts no guest.")
    else:
        print(f"libvirt {release} is not qualified by this run, and nothing was recorded.")
    return 0 if is_qualified else 1


if __name__ == "__main__":
    os.environ["PATH"] = PATH
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    try:
        if style == "apart":
            standing = [release, "qualified", *names.unknown(), *trials.DECOYS]
            pair = hosts.start(programs, library, record, standing)
            print(json.dumps(trials.run_all(*pair)), flush=True)
            os._exit(0)
        sys.exit(qualify())
    except (OSError, hosts.Unproven) as trouble:
        if style == "apart":
            sys.exit(str(trouble))
        give_up(str(trouble))
