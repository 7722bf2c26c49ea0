"""Plays stories, each on guests of its own."""

import argparse
import contextlib
import shutil
import subprocess
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from qemu.cluster import Rig
from qemu.guest import Failure
from qemu.image import Image, install_host_packages

ROOT = Path(__file__).resolve().parents[2]
R = TypeVar("R", bound=Rig)


def build_deb() -> Path:
    paths = subprocess.check_output([ROOT / "scripts/build-deb"], text=True).splitlines()
    return next(Path(path) for path in paths if Path(path).name.startswith("tenure_"))


def save_journals(rig: Rig, folder: Path) -> None:
    for guest in rig.guests():
        with contextlib.suppress(OSError, Failure):  # It may have died, or die now.
            if guest.answers():
                journal = guest.attempt("journalctl -n 3000 -o short-unix").output
                (folder / f"{guest.name}.journal").write_text(journal)


def play(story: Callable[[R], str], make_rig: Callable[[Path], R]) -> bool:
    began = time.monotonic()
    folder = Path(tempfile.mkdtemp(prefix="tenure-qemu-"))
    rig = make_rig(folder)
    try:
        figures = story(rig)
    except Exception:  # One story's mistake must not end the others.
        print(f"FAILED {story.__name__}: its files are in {folder}\n{traceback.format_exc()}",
              flush=True)
        save_journals(rig, folder)
        return False
    finally:
        rig.stop()
    shutil.rmtree(folder)
    print(f"passed {story.__name__} ({time.monotonic() - began:.0f} s): {figures}", flush=True)
    return True


def run_suite(parser: argparse.ArgumentParser, stories: Iterable[Callable[[R], str]], rig: type[R],
              image_for: Callable[[Path, Path], Image]) -> int:
    """Plays the stories that the command line names, and returns the exit status."""
    named = {story.__name__: story for story in stories}
    parser.add_argument("story", nargs="*", help="default: all of " + ", ".join(named))
    parser.add_argument("--deb", type=Path, help="the package to test (default: build it)")
    parser.add_argument("--jobs", type=int, default=2, help="stories at once (default: 2)")
    options = parser.parse_args()
    if unknown := set(options.story) - set(named):
        parser.error("there is no story called " + ", ".join(unknown))
    install_host_packages()
    deb = options.deb or build_deb()
    image = image_for(deb, ROOT / "build" / "qemu")
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = list(pool.map(
            lambda name: play(named[name], lambda folder: rig(image, deb, folder)),
            options.story or named))
    print(f"{sum(passed)} of {len(passed)} passed")
    return 0 if all(passed) else 1
