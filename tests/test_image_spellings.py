"""An image keeps its lease however it is spelt, linked or renamed."""

import os

import pytest
from libvirtd_files import lease
from shared_luns import ARRAY, join_lun_hosts  # noqa: F401
from small_cluster import eventually
from test_images import BUSY, REFUSED, end, who
from test_libvirt_guards import network_disk
from test_libvirt_library import library_path  # noqa: F401
from test_users import needs_root

# flake8: noqa: F811

pytestmark = needs_root

SOURCES = {"nfs4": "filer:/vms", "cifs": "//filer/vms", "ceph": "filer:/",
           "fuse.glusterfs": "filer:/vms", "fuse": "nbdfuse"}


def hosts_with_a_pool(cluster, join, kind, named=True):
    pool = cluster.folder / "pool"
    (pool / "vm17").mkdir(parents=True)
    for name in "disk.img", "other.img":
        (pool / "vm17" / name).write_text("data")
    names = f'[image_names]\n"{pool}" = "pool-1"' if named else ""
    hosts = join(f'[image_disks]\n"{pool}" = [{ARRAY}]\n{names}')
    for host in hosts:
        host.libvirtd.mount(pool, kind, SOURCES[kind])
    return *hosts, pool / "vm17/disk.img"


def linked(file):
    os.link(file, file.with_name("link.img"))
    return file.with_name("link.img")


def renamed(file):
    return file.parent.rename(file.parent.with_name("web-1")) / file.name


@pytest.mark.parametrize("kind", SOURCES)
def test_a_link_or_a_rename_gives_a_file_no_second_writer(cluster, join_lun_hosts, kind):
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, kind)
    holder = alpha.hold("--image", file)
    for change in linked, renamed:
        file = change(file)
        assert beta.attempt("--image", file) == BUSY
        assert beta.attempt("--shared", file) == BUSY
        assert "held by host alpha" in beta.launch("vm", file).outcome
        eventually(lambda: who(beta, "--image", file)["state"] == "held")
    assert beta.attempt("--image", file.with_name("other.img")) == 0
    end(holder)
    assert beta.attempt("--image", file, "--wait", "20") == 0


@pytest.mark.parametrize("kind", ["nfs4", "fuse"])
def test_nor_a_guests_file(cluster, join_lun_hosts, kind):
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, kind)
    assert alpha.launch("vm", file).outcome == "started"
    eventually(lambda: beta.tenure("status").stdout.count(f"{file} ") == 1)
    file = renamed(file)
    assert beta.attempt("--image", file) == BUSY
    assert "held by host alpha" in beta.launch("other", file).outcome


def test_no_key_stands_in_for_a_files_identity(cluster, join_lun_hosts):
    alpha, _, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse", named=False)
    assert "it has no identity" in alpha.launch("vm", file).outcome


def test_a_network_disk_has_one_writer_however_it_is_spelt(join_lun_hosts):
    alpha, beta = join_lun_hosts(f'[image_disks]\n"nbd://*" = [{ARRAY}]')
    own_lease = lease("vm").replace("-0", f"-{ARRAY}")
    assert alpha.libvirtd.launch("vm", network_disk("nbd", "vm"), own_lease).outcome == "started"
    alpha.hold("--image", "nbd://10.0.0.1:10809/data", "--image", "nbd://10.0.0.1:7000")
    for url in "nbd://array/vm", "nbds://array/dat%61", "nbd://array:7000/":
        assert beta.attempt("--image", url) == BUSY
    for url in "nbd://array/other", "nbd://array:7001":
        assert beta.attempt("--image", url) == 0


def test_an_address_that_may_be_only_a_server_is_refused(hosts):
    for command in ["run"], ["elect", "leader"]:
        done = hosts[0].tenure(*command, "--image", "nbd://array", "--", "true")
        assert done.returncode == REFUSED and "nbd://SERVER/EXPORT" in done.stderr
