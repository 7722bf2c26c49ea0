"""An upgrade from a release that this one cannot resume, with that release's own package."""

import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from qemu.cluster import FENCE, I6300ESB, Cluster, Host, expect, expect_text
from qemu.guest import wait_for
from qemu.suite import ROOT

FIRST_RELEASE = "4b89b19"


def first_package() -> Path:
    """Builds it from the history, once."""
    package = ROOT / "build" / "qemu" / "tenure_0.1.0.deb"
    if not package.exists():
        with tempfile.TemporaryDirectory() as clone:
            subprocess.run(["git", "clone", "--quiet", "--no-checkout", ROOT, clone], check=True)
            subprocess.run(["git", "-C", clone, "checkout", "--quiet", FIRST_RELEASE], check=True)
            subprocess.run([f"{clone}/scripts/build-deb"], stdout=subprocess.DEVNULL, check=True)
            shutil.copy(next(Path(clone).glob("build-deb/tenure_*.deb")), package)
    return package


def installation_of(host: Host) -> str:
    return host.run("dpkg-query -Wf '${Version} ${db:Status-Status}\\n' tenure\n"
                    "stat -c %i /usr/bin/tenure*; pidof tenured tenure-watchdog")


def upgrade_from_the_first_release(cluster: Cluster) -> str:
    cluster.file("tenure.deb").rename(cluster.file("new.deb"))
    shutil.copy(first_package(), cluster.file("tenure.deb"))
    [host] = cluster.boot(I6300ESB, formatting="--hosts 4")
    host.join()
    host.want_image()
    first = cluster.first_write(host)

    before = installation_of(host)
    refused = host.attempt("dpkg -i /share/new.deb")
    expect(refused.status != 0, "it was installed")
    expect_text("tenure maintain", refused.output)
    expect(installation_of(host) == before, f"{before} became {installation_of(host)}")
    time.sleep(FENCE)
    expect(cluster.writes[-1].before > time.time() - 10, "the writer has stopped")

    host.run("systemctl stop writer tenured; dpkg --force-confold -i /share/new.deb\n"
             "tenure maintain --allow-no-wwid")
    host.join()
    host.want_image()
    wait_for("a later generation", lambda: cluster.writes[-1].generation > first.generation)
    cluster.expect_no_interleaving()
    host.expect_no_reset()
    return "refused while it ran; then stopped, installed, maintained and joined, with no reboot"


STORIES = [upgrade_from_the_first_release]
