"""Two disks are from before the last maintenance, and status reads the disks itself."""

import json
import shutil

import pytest

from small_cluster import PATIENCE

QUICK = ["--renew", "0.5", "--fence", "12"]


@pytest.fixture
def luns(cluster):
    """Disk 0 alone is current, and shows that alpha holds "vm"."""
    luns = cluster.disks = [cluster.folder / f"lun{number}" for number in range(3)]
    for lun in luns:
        with open(lun, "wb") as file:
            file.truncate(16 << 20)
    cluster.format(*QUICK)
    backups = [shutil.copy(lun, f"{lun}.backup") for lun in luns[1:]]
    assert cluster.tenure("maintain", *luns).returncode == 0
    [alpha] = cluster.join("alpha")
    alpha.hold("vm", "--wait", str(PATIENCE))
    for backup, lun in zip(backups, luns[1:]):
        shutil.move(backup, lun)
    return luns


def status(cluster, luns, *options):
    return cluster.tenure("status", "vm", *options, *(f"--disk={lun}" for lun in luns)).stdout


def test_no_lease_is_shown_as_free_and_no_disk_is_to_be_blanked(cluster, luns):
    report = json.loads(status(cluster, luns, "--json"))
    assert "free" not in [lease["state"] for lease in report["leases"]]
    assert report["health"] == "unavailable" and "tenure maintain" in report["problem"]
    assert [disk["state"] for disk in report["disks"]][1:] == ["foreign", "foreign"]

    for text in status(cluster, luns), cluster.tenure("doctor", *luns).stdout:
        assert "tenure maintain" in text
        assert "blank" not in text and "disk repair" not in text
