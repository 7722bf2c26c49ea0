"""Runs the installed package in QEMU guests with emulated watchdogs. It needs root."""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from qemu import devices, endurance, fencing, service
from qemu.cluster import Cluster, image_for
from qemu.guest import Failure
from qemu.image import Image, install_host_packages

ROOT = Path(__file__).resolve().parents[2]
Story = Callable[[Cluster], str]
STORIES: dict[str, Story] = {story.__name__: story for story in
                             [*fencing.STORIES, *endurance.STORIES, *devices.STORIES,
                              *service.STORIES]}


def build_deb() -> Path:
    paths = subprocess.check_output([ROOT / "scripts/build-deb"], text=True).splitlines()
    return next(Path(path) for path in paths if Path(path).name.startswith("tenure_"))


def save_journals(cluster: Cluster, folder: Path) -> None:
    for host in cluster.hosts:
        if host.answers():
            (folder / f"{host.name}.journal").write_text(host.attempt("journalctl -n 3000").output)


def play(story: Story, image: Image, deb: Path) -> bool:
    began = time.monotonic()
    folder = Path(tempfile.mkdtemp(prefix="tenure-qemu-"))
    cluster = Cluster(image, deb, folder)
    try:
        figures = story(cluster)
    except (Failure, OSError):
        print(f"FAILED {story.__name__}: its files are in {folder}\n{traceback.format_exc()}",
              flush=True)
        save_journals(cluster, folder)
        return False
    finally:
        cluster.stop()
    shutil.rmtree(folder)
    print(f"passed {story.__name__} ({time.monotonic() - began:.0f} s): {figures}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test-qemu", description=__doc__)
    parser.add_argument("story", nargs="*", help="default: all of " + ", ".join(STORIES))
    parser.add_argument("--deb", type=Path, help="the package to test (default: build it)")
    parser.add_argument("--jobs", type=int, default=2, help="stories at once, each of two guests")
    options = parser.parse_args()
    if unknown := set(options.story) - set(STORIES):
        parser.error("there is no story called " + ", ".join(unknown))
    install_host_packages()
    deb = options.deb or build_deb()
    image = image_for(deb, ROOT / "build" / "qemu")
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = list(pool.map(lambda name: play(STORIES[name], image, deb),
                               options.story or STORIES))
    print(f"{sum(passed)} of {len(passed)} passed")
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
