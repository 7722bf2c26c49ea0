"""What other users of an array, and other runs of `tenure format`, can do to the disks."""

import json
import os
import subprocess

import pytest
from onlooker import SECTOR, outside, overwrite
from small_cluster import SIZE, eventually
from test_doctor import findings
from test_paths import make_files, size_needed, states

MIB = 1 << 20
OVERWRITTEN = "has had its start overwritten by another program"


def wide_server(cluster, file):
    return cluster.export(file, "--filter=blocksize-policy", "file", file,
                          "blocksize-minimum=4096", "blocksize-error-policy=error")


@pytest.mark.parametrize("stray", [b"\0", b"\xee"], ids=["zeros", "data"])
@pytest.mark.parametrize("sector, nbd", [(512, False), (4096, False), (4096, True)])
def test_stray_writes_at_both_ends_of_every_disk_stop_nothing(cluster, stray, sector, nbd):
    size = size_needed(cluster, "--sector-size", str(sector))
    files = make_files(cluster, size)
    cluster.format("--sector-size", str(sector), disks=files)
    cluster.disks = [wide_server(cluster, file) if nbd else str(file) for file in files]
    [alpha] = cluster.join("alpha")
    alpha.hold("vm")
    signpost = files[0].read_bytes()[:sector]
    for file in files:
        overwrite(file, 0, stray * MIB)
        overwrite(file, (size - MIB) // SECTOR, stray * MIB)

    assert [disk["detail"] for disk in outside(cluster)["disks"]] == [f"it {OVERWRITTEN}"] * 3
    [beta] = cluster.join("beta")
    assert not beta.gets("vm") and beta.gets("other")

    # Asking a host for its status has it mend the signposts, which keep the news.
    eventually(lambda: all(f"{OVERWRITTEN} (mended 2" in disk["detail"]
                           for disk in alpha.status()["disks"]))
    assert states(alpha) == ["ok"] * 3 and f"disk 0 {OVERWRITTEN}" in alpha.log()
    assert files[0].read_bytes()[:sector][-492:-481] == signpost[-492:-481]
    warnings = [f for f in findings(cluster, "disk-identity", *cluster.disks) if OVERWRITTEN in f]
    assert len(warnings) == 3
    assert "already belongs" in cluster.tenure("format", *cluster.disks, *SIZE).stderr


def blank_blocks(file, sector):
    """Among the 4 KiB blocks that hosts may write."""
    contents = file.read_bytes()
    return [at for at in range(256 * sector, len(contents) - 2048 * sector, 4096)
            if contents[at:at + 4096] == bytes(4096)]


@pytest.mark.parametrize("sector", [512, 4096])
def test_format_and_maintain_leave_a_thin_pool_nothing_to_allocate(cluster, sector):
    options = ["--sector-size", str(sector)]
    files = make_files(cluster, size_needed(cluster, *options))
    cluster.format(*options, "--renew", "0.5", "--fence", "12", disks=files)
    assert [blank_blocks(file, sector) for file in files] == [[]] * 3

    more = ["--hosts", "8"]
    for file in files:
        os.truncate(file, int(cluster.tenure("format", "--size", *more, *options).stdout))
    assert cluster.tenure("maintain", *more, *files).returncode == 0
    assert [blank_blocks(file, sector) for file in files] == [[]] * 3


def test_of_formats_at_once_at_most_one_succeeds(cluster):
    size = size_needed(cluster)
    for _ in range(15):
        files = make_files(cluster, 0) and make_files(cluster, size)
        runs = [cluster.start(cluster.bin_dir / "tenure", "format", "--json", "--hosts", hosts,
                              *files, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
                for hosts in (2, 3, 4)]
        said = [run.communicate()[1] for run in runs]
        assert [run.returncode for run in runs].count(0) == 1, said
        assert not any("twice" in words for words in said)
        status = json.loads(
            cluster.tenure("status", "--json", *(f"--disk={file}" for file in files)).stdout)
        assert status["health"] == "healthy"
        assert [disk["bad_sector_count"] for disk in status["disks"]] == [0] * 3


@pytest.mark.parametrize("least", [512, 4096])
def test_a_server_that_takes_only_small_requests_will_do(cluster, least):
    files = make_files(cluster, size_needed(cluster, "--sector-size", str(least)))
    cluster.disks = [
        cluster.export(file, "--filter=blocksize-policy", "file", file, "blocksize-maximum=64K",
                       f"blocksize-minimum={least}", "blocksize-preferred=4K",
                       "blocksize-error-policy=error") for file in files]
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    alpha.hold("vm")
    assert not beta.gets("vm") and beta.gets("other")
    assert "vm" in cluster.tenure("status", *(f"--disk={disk}" for disk in cluster.disks)).stdout
