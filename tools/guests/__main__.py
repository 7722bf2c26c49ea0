"""Runs tenure-ha on a lab of real processes, and checks that every guest comes back once.

    scripts/guests chaos --seed 7    the lab's chaos, on 8 hosts
    scripts/guests capacity --seed 7 `tenure capacity` against a real kill, in a small random fleet
    scripts/guests one-host          a host with 150 guests dies, among 800 with 60,000
    scripts/guests forty-hosts       one host in twenty does
    scripts/guests power-loss        every host loses its power, and boots
    scripts/guests looks             times `tenure guests` and its kin, and checks it in a failover

Exits 1 if a promise broke or a target was missed.
"""

import argparse
import sys
import tempfile
from pathlib import Path

from . import chaos, deaths, forecasts, looks
from .fleet import Json

STORIES = ["chaos", "capacity", "one-host", "forty-hosts", "power-loss", "looks"]


def play(story: str, out: Path, options: argparse.Namespace) -> tuple[str, list[str]]:
    if story == "chaos":
        return chaos.run(out, options.hosts or 8, options.seed, options.fence or 10)
    if story == "capacity":
        return forecasts.run(out, options.hosts, options.seed, options.fence or 10)
    hosts = options.hosts or 800
    timers: str | Json = {"renew": 1, "fence": options.fence} if options.fence else "default"
    if story == "looks":
        return looks.run(out, hosts, timers)
    victims, allowed = {"one-host": (1, 1.5), "forty-hosts": (max(hosts // 20, 2), 6),
                        "power-loss": (hosts, 90)}[story]
    return deaths.run(out, hosts, victims, timers, allowed)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/guests", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("stories", nargs="+", choices=STORIES, metavar="STORY")
    parser.add_argument("--hosts", type=int)
    parser.add_argument("--fence", type=float, help="seconds (default: 10 in a small fleet, or "
                                                    "that of the default timers)")
    parser.add_argument("--seed", type=int, default=1, help="of the chaos, or of the random fleet")
    parser.add_argument("--out", type=Path, help="keep the logs and histories here")
    options = parser.parse_args()
    passed = True
    with tempfile.TemporaryDirectory() as scratch:
        for story in options.stories:
            summary, wrongs = play(story, (options.out or Path(scratch)).resolve() / story, options)
            print(f"{story}: {summary}; {'; '.join(wrongs[:20]) or 'met'}", flush=True)
            passed &= not wrongs
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
