"""A build, two copies of its daemon to upgrade between, and the Python package."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def cgroup_hierarchy() -> str:
    """Where cgroup v2 is mounted, or nothing if a daemon that we start cannot make cgroups."""
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    own = [line[3:] for line in Path("/proc/self/cgroup").read_text().splitlines()
           if line.startswith("0::")]
    usable = [mount[1] for mount in mounts if mount[2] == "cgroup2" and own
              and os.access(f"{mount[1]}{own[0]}/cgroup.procs", os.W_OK)]
    return usable[0] if usable else ""


class Programs:
    def __init__(self, build: Path, folder: Path) -> None:
        self._folder = folder / "programs"
        self._folder.mkdir()
        self.tenure = build / "bin/tenure"
        self.feeder = build / "bin/tenure-watchdog"
        self.disk = build / "bin/tenure-disk"
        self.client = build / "tests/blackbox-client"
        self.clock = build / "tests/libblackbox-clock.so"
        self.python_client = [sys.executable, "-S", ROOT / "tools/blackbox/python_client.py"]
        self.python_path = self._folder / "site"
        self.daemons = [Path(shutil.copy(build / "bin/tenured", self._folder / name))
                        for name in ("old", "new")]
        self.broken_daemon = Path(shutil.copy("/bin/false", self._folder))
        self.cgroups = cgroup_hierarchy()
        subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--no-build-isolation",
                        "--no-index", "--no-cache-dir", "--root-user-action=ignore",
                        "--target", self.python_path, ROOT / "python"],
                       env=os.environ | {"TENURE_BUILD": str(build)}, check=True)

    def remove(self) -> None:
        shutil.rmtree(self._folder)
