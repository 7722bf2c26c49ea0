"""`tenure maintain --add-disks`, on real processes."""

import json
import shutil

import pytest
from small_cluster import PATIENCE, Host, eventually
from test_events import events, told
from test_maintenance import QUICK, disk_state, generation, start_maintenance
from test_new_disks import blank_files
from test_status import stop


def more_disks(cluster, count):
    return cluster.disks + [cluster.add_disk(f"disk{number}") for number in range(3, count)]


def alias(disk):
    return disk.replace("/disk", "/./disk")


@pytest.mark.parametrize("before, after", [(1, 3), (3, 5)])
def test_the_new_disks_can_do_without_the_first_and_nothing_is_forgotten(cluster, before, after):
    disks = more_disks(cluster, after)
    cluster.disks = disks[:before]
    cluster.format(*QUICK)
    [alpha] = cluster.join("alpha")
    old = generation(alpha)
    (cluster.folder / "definition").write_text("<guest/>")
    guest = alpha.start_tenure("run", "web", "--definition", cluster.folder / "definition", "--",
                               "sh", "-c", "echo $$; exec cat")
    cluster.adopt(guest.stdout.readline())
    assert alpha.tenure("cordon", "alpha").returncode == 0
    stop([alpha])

    cluster.disks = disks
    start_maintenance(cluster, "--add-disks", "--keep-lost").kill()
    done = cluster.tenure("maintain", "--add-disks", "--keep-lost", *disks)
    assert f"The cluster now has {after} disks" in done.stdout, done.stderr

    unedited = Host(cluster, "unedited")
    assert unedited.start_daemon(disks=disks[:before]).wait(PATIENCE) != 0
    assert f"a cluster of {after} disks, but {before} are listed" in unedited.log()

    alpha, beta = cluster.join("alpha", "beta")
    eventually(lambda: beta.tenure("lost").returncode == 0)
    for number in range(after // 2):
        cluster.stop_disk(number)
    assert generation(beta, "--image-disk", str(after - 1)) > old
    lost = json.loads(eventually(lambda: beta.tenure("lost", "--json").stdout))
    assert (lost["name"], lost["host_name"], lost["definition"]) == ("web", "alpha", "ready")
    assert [host["name"] for host in beta.status()["hosts"] if host["cordoned"]] == ["alpha"]
    assert told(events(beta))[:3] == [("join", "alpha"), ("cordon", "alpha"), ("maintenance", None)]


def test_a_disk_that_is_restored_to_before_it_is_repaired(cluster):
    cluster.format(*QUICK, disks=cluster.disks[:1])
    shutil.copy(cluster.folder / "disk0", cluster.folder / "backup")
    assert cluster.tenure("maintain", "--add-disks", *cluster.disks).returncode == 0
    [alpha] = cluster.join("alpha")
    cluster.swap_disk(0, start=cluster.start_of("backup"))
    eventually(lambda: disk_state(alpha, 0) == "foreign")
    done = alpha.tenure("disk", "repair", "0", "--vacated")
    assert done.returncode == 0, done.stderr


def test_or_maintained_if_no_host_runs_though_it_has_missed_a_repair_too(cluster):
    cluster.format(*QUICK, disks=cluster.disks[:1])
    shutil.copy(cluster.folder / "disk0", cluster.folder / "backup")
    assert cluster.tenure("maintain", "--add-disks", *cluster.disks).returncode == 0
    [alpha] = cluster.join("alpha")
    cluster.swap_disk(0)
    eventually(lambda: disk_state(alpha, 0) == "empty")
    assert alpha.tenure("disk", "repair", "0", "--vacated").returncode == 0
    eventually(lambda: disk_state(alpha, 0) == "ok", 2 * PATIENCE)
    old = generation(alpha)
    stop([alpha])
    cluster.swap_disk(0, start=cluster.start_of("backup"))

    refused = cluster.tenure("maintain", *cluster.disks)
    assert refused.returncode != 0 and "add --restored" in refused.stderr
    done = cluster.tenure("maintain", "--restored", *cluster.disks)
    assert done.returncode == 0, done.stderr
    [alpha] = cluster.join("alpha")
    assert generation(alpha) > old
    eventually(lambda: disk_state(alpha, 0) == "ok", 2 * PATIENCE)


def test_the_new_disks_get_the_sector_size_of_the_old(cluster):
    files = blank_files(cluster, "a", "b", "c")
    cluster.format(*QUICK, "--sector-size", "4096", "--will-size", "16KiB", disks=files[:1])
    done = cluster.tenure("maintain", "--add-disks", *files)
    assert done.returncode == 0, done.stderr
    dump = json.loads(cluster.tenure("dump", "--json", *files).stdout)
    assert [disk["sector_bytes"] for disk in dump["disks"]] == [4096] * 3


def test_wrong_lists_are_refused_and_the_cluster_stays_open(cluster):
    first, second, third = cluster.disks
    cluster.format(*QUICK, disks=[first])
    foreign = cluster.add_disk("foreign")
    cluster.format(*QUICK, disks=[foreign])
    used = cluster.add_disk("used", start=bytes(1 << 20) + b"a file system")
    small = cluster.add_disk("small", size=4 << 20)
    before = cluster.contents()
    for words, why in [([first, second, third], "give --add-disks"),
                       (["--add-disks", first, second], "1, 3 or 5"),
                       (["--add-disks", second, first, third], "is not a Tenure disk"),
                       (["--add-disks", first, second, used], "holds other data"),
                       (["--add-disks", first, foreign, third], "different clusters"),
                       (["--add-disks", first, alias(first), third], "list each disk once"),
                       (["--add-disks", first, second, small], "and needs"),
                       (["--add-disks", *cluster.disks, "--without=2"], "but 3 are listed")]:
        done = cluster.tenure("maintain", *words)
        assert done.returncode == 2 and why in done.stderr, (words, done.stderr)
    assert cluster.contents() == before

    done = cluster.tenure("maintain", "--add-disks", first, second, alias(second))
    assert done.returncode == 2 and "is disk 1 listed twice" in done.stderr
    cluster.disks = [first]
    assert cluster.join("alpha")[0].gets("vm", wait=PATIENCE)
