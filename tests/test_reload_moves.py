"""L37. A reload gives disk 2 a new address. On a copy, drain checks would miss the old array."""

import shutil

import pytest

from small_cluster import eventually
from test_reload_majority import assert_restart_is_refused, reload
from test_restart_hazards import configured  # noqa: F401


def renew_on_disk_2(cluster, host):
    """A daemon renews as it resumes, and without disk 0 that takes disk 2."""
    eventually(lambda: host.status()["health"] == "healthy")
    cluster.stop_disk(0)
    reload(host, cluster.disks)
    cluster.serve(cluster.folder / "disk0")
    eventually(lambda: host.status()["health"] == "healthy")


@pytest.fixture
def host(cluster, configured):  # noqa: F811
    renew_on_disk_2(cluster, configured)
    return configured


def copy_disk(cluster):
    return shutil.copyfile(cluster.folder / "disk2", cluster.folder / "copy")


@pytest.mark.quiet
def test_a_copy_that_has_the_last_renewal_is_refused(cluster, host):
    """The last renewal comes before the copy, as the disk takes none while its server is down."""
    cluster.stop_disk(2)
    host.configure(disks=[*cluster.disks[:2], cluster.serve(copy_disk(cluster))])
    assert_restart_is_refused(host, "cannot be compared with its old address")


@pytest.mark.quiet
def test_so_is_one_that_has_just_been_made_of_a_disk_that_works(cluster, host):
    host.configure(disks=[*cluster.disks[:2], cluster.serve(copy_disk(cluster))])
    assert_restart_is_refused(host, "so it is a copy")


@pytest.mark.quiet
def test_so_is_an_address_that_does_not_answer_yet(cluster, host):
    host.configure(disks=[*cluster.disks[:2], f"nbd+unix:///?socket={cluster.folder}/copy.sock"])
    assert_restart_is_refused(host, "may be a copy")


def test_a_host_is_led_back_from_a_blank_disk_and_leaves_it_blank(cluster, host):
    reload(host, [*cluster.disks[:2], cluster.add_disk("blank")])
    reload(host, cluster.disks)
    eventually(lambda: host.status()["health"] == "healthy")
    assert not any(cluster.start_of("blank"))


def test_but_not_to_an_older_copy(cluster, host):
    copy = cluster.serve(copy_disk(cluster))
    renew_on_disk_2(cluster, host)
    reload(host, [*cluster.disks[:2], cluster.add_disk("blank")])
    host.configure(disks=[*cluster.disks[:2], copy])
    refused = host.tenure("restart")
    assert refused.returncode == 69 and "so it is a copy" in refused.stderr


def test_a_host_is_led_back_from_a_blank_disk_that_has_gone(cluster, host):
    blank = cluster.add_disk("blank")
    reload(host, [*cluster.disks[:2], blank])
    cluster.servers[blank].kill()
    cluster.servers[blank].wait()
    host.configure(disks=cluster.disks)
    assert "may be a copy" not in host.tenure("restart").stderr
    eventually(lambda: host.status()["health"] == "healthy")
