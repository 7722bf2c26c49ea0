"""Disks that are restored to before a maintenance, and what hosts remember of it."""

import json
import shutil
import subprocess

import pytest
from small_cluster import PATIENCE, Host, eventually
from test_maintenance import QUICK, generation


def back_up(cluster, count):
    for number in range(count):
        shutil.copy(cluster.folder / f"disk{number}", cluster.folder / f"backup{number}")


def restore(cluster, count):
    for number in range(count):
        cluster.swap_disk(number, start=cluster.start_of(f"backup{number}"))


def maintain(cluster, *words):
    done = cluster.tenure("maintain", *words)
    assert done.returncode == 0, done.stderr


def maintain_with_clock(cluster, error, *words):
    return subprocess.run(["faketime", "--exclude-monotonic", "-f", error,
                           cluster.bin_dir / "tenure", "maintain", *words, *cluster.disks],
                          capture_output=True, text=True, timeout=2 * PATIENCE)


def start(host, disks=None):
    """Returns whether the host joins. It keeps its notes from one start to the next."""
    (host.folder / "events").unlink(missing_ok=True)
    daemon = host.start_daemon("--state-dir", host.folder / "state", disks=disks)
    eventually(lambda: daemon.poll() is not None or host.event("joined"))
    return daemon.poll() is None


def leave(host):
    assert host.tenure("leave").returncode == 0
    host.daemon.wait(PATIENCE)


def header(cluster, disk):
    dump = json.loads(cluster.tenure("dump", "--json", disk).stdout)
    return dump["clusters"][0]["sectors"][0]["copies"][0]["fields"]


@pytest.fixture
def old_list(cluster):
    """Of a cluster whose only disk was backed up, and that has since grown to three."""
    cluster.format(*QUICK, disks=cluster.disks[:1])
    back_up(cluster, 1)
    maintain(cluster, "--add-disks", *cluster.disks)
    return cluster.disks[:1]


def test_running_hosts_close_a_disk_from_before_others_were_added(cluster, old_list):
    [alpha] = cluster.join("alpha")
    alpha.hold("vm")
    restore(cluster, 1)
    eventually(lambda: header(cluster, *old_list)["state"] == "closed")

    beta = Host(cluster, "beta")
    assert not start(beta, old_list)
    assert "a cluster of 3 disks, but 1 are listed" in beta.log()
    assert cluster.tenure("maintain", *old_list).returncode == 2


def test_a_host_that_was_refused_for_its_list_joins_no_restored_disk(cluster, old_list):
    beta = Host(cluster, "beta")
    assert not start(beta, old_list)
    restore(cluster, 1)

    assert not start(beta, old_list)
    assert "has seen the cluster with 3 disks, but 1 are listed" in beta.log()
    doctor = cluster.tenure("doctor", "--state-dir", beta.folder / "state", *old_list)
    assert "this host will not join these disks" in doctor.stdout
    refused = cluster.tenure("maintain", "--state-dir", beta.folder / "state", *old_list)
    assert refused.returncode == 2, refused.stderr


def test_no_host_joins_beside_one_that_runs_on_the_old_list(cluster, old_list):
    restore(cluster, 1)
    alpha, beta = Host(cluster, "alpha"), Host(cluster, "beta")
    assert start(beta, old_list)

    assert not start(alpha)
    assert "run `tenure maintain` with every disk" in alpha.log()
    assert cluster.tenure("maintain", *cluster.disks).returncode == 75
    leave(beta)
    maintain(cluster, *cluster.disks)
    assert start(alpha)


def test_a_host_joins_no_revision_that_starts_below_one_that_it_has_seen(cluster):
    cluster.format(*QUICK)
    back_up(cluster, 3)
    assert maintain_with_clock(cluster, "+1d", "--without", "2").returncode == 0
    alpha = Host(cluster, "alpha")
    assert start(alpha)
    before = generation(alpha, "--image-disk", "0")
    leave(alpha)
    restore(cluster, 3)
    maintain(cluster, *cluster.disks)

    assert not start(alpha)
    assert "run `tenure maintain` on this one" in alpha.log()
    words = ["--state-dir", alpha.folder / "state", *cluster.disks]
    refused = cluster.tenure("maintain", *words)
    assert refused.returncode == 2 and "add --date-is-right" in refused.stderr
    maintain(cluster, "--date-is-right", *words)
    assert start(alpha)
    assert generation(alpha) > before


def test_a_clock_that_is_behind_leaves_no_disk_out(cluster):
    """R500."""
    cluster.format(*QUICK)
    before = header(cluster, cluster.disks[0])
    refused = maintain_with_clock(cluster, "-1h", "--without", "2")
    assert refused.returncode == 2 and "Set its clock" in refused.stderr
    assert header(cluster, cluster.disks[0]) == before
    assert maintain_with_clock(cluster, "-1h").returncode == 0
    assert header(cluster, cluster.disks[0])["floor"] > before["floor"]


def test_a_daemon_that_takes_over_with_no_note_makes_one(cluster, old_list):
    [alpha] = cluster.join("alpha")
    alpha.daemon.kill()
    alpha.daemon.wait()
    alpha.start_daemon("--state-dir", alpha.folder / "state")
    eventually(lambda: list(alpha.folder.glob("state/*.pulse")))
    leave(alpha)
    restore(cluster, 1)
    assert not start(alpha, old_list)


def test_a_maintenance_keeps_what_was_said_of_wwids(cluster):
    disk = cluster.disks[0]
    cluster.format(*QUICK, "--allow-no-wwid", disks=[disk])
    for words, allowed in [([], True), (["--require-wwid"], False)]:
        maintain(cluster, *words, disk)
        assert header(cluster, disk)["allows_no_wwid"] == allowed


@pytest.mark.parametrize("ran", [False, True])
def test_generations_rise_though_no_machine_remembers_the_maintenance_that_was_undone(cluster, ran):
    cluster.format(*QUICK)
    back_up(cluster, 3)
    if ran:
        leave(*cluster.join("alpha"))
    maintain(cluster, "--without", "2", *cluster.disks)
    before = header(cluster, cluster.disks[0])["floor"]
    restore(cluster, 3)
    maintain(cluster, *cluster.disks)
    assert header(cluster, cluster.disks[0])["floor"] > before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R501")
def test_a_host_that_saw_nothing_of_the_new_disks_gets_no_held_lease(cluster, old_list):
    path = cluster.folder / "path"
    path.symlink_to(cluster.folder / "disk0")
    alpha, beta = Host(cluster, "alpha"), Host(cluster, "beta")
    assert start(alpha, [own := cluster.serve(path), *cluster.disks[1:]])
    alpha.hold("vm", "--wait", str(PATIENCE))
    cluster.servers[own].kill()
    restore(cluster, 1)
    assert not (start(beta, old_list) and beta.gets("vm", wait=PATIENCE))


@pytest.fixture
def guest(cluster):
    """Its host has noted a pulse that is later than the backup."""
    cluster.disks = cluster.disks[:1]
    cluster.format(*QUICK)
    alpha = Host(cluster, "alpha")
    assert start(alpha)
    (cluster.folder / "definition").write_text("old")
    guest = alpha.hold("db", "--definition", cluster.folder / "definition", "--wait", str(PATIENCE))
    back_up(cluster, 1)
    notes = set()
    eventually(lambda: notes.update(
        path.read_bytes() for path in alpha.folder.glob("state/*.pulse")) or len(notes) > 4)
    guest.host = alpha
    return guest


def stop_and_restore(cluster, guest):
    guest.stdin.close()
    guest.wait(PATIENCE)
    leave(guest.host)
    restore(cluster, 1)


def listed(host):
    return eventually(lambda: (done := host.tenure("lost")).returncode == 0 and done).stdout


@pytest.mark.parametrize("runs_elsewhere", [0, 2])
def test_a_backups_guests_are_not_taken_for_lost(cluster, guest, runs_elsewhere):
    stop_and_restore(cluster, guest)
    for _ in range(runs_elsewhere):
        maintain(cluster, "--keep-lost", "--state-dir", cluster.folder / "none", *cluster.disks)
        assert not start(guest.host)
        assert "run `tenure maintain --forget-lost`" in guest.host.log()
    words = ["--state-dir", guest.host.folder / "state", *cluster.disks]
    refused = cluster.tenure("maintain", "--keep-lost", *words)
    assert refused.returncode == 2 and 'from a backup, so guests such as "db"' in refused.stderr

    maintain(cluster, "--forget-lost", *words)
    assert start(guest.host)
    assert "db" not in listed(guest.host)


def test_even_if_no_machine_has_run_since_the_backup(cluster, guest):
    stop_and_restore(cluster, guest)
    refused = cluster.tenure("maintain", "--state-dir", cluster.folder / "none", *cluster.disks)
    assert refused.returncode == 2 and 'guests such as "db" are lost' in refused.stderr


@pytest.mark.parametrize("state", ["state", "none"])
def test_but_those_of_a_power_loss_are(cluster, guest, state):
    for process in guest.host.daemon, guest:
        process.kill()
    maintain(cluster, "--keep-lost", "--state-dir", guest.host.folder / state, *cluster.disks)
    beta = Host(cluster, "beta")
    shutil.copytree(guest.host.folder / "state", beta.folder / "state")
    assert start(beta)
    eventually(lambda: "db" in beta.tenure("lost").stdout)
