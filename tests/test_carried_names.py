"""R144. Storage that shows no identity carries its name, or is refused."""

import os
import socket

import pytest
from shared_luns import ARRAY, join_lun_hosts
from small_cluster import Host, eventually
from test_bundles import attempt
from test_differing_names import POOL, join
from test_image_paths import pool
from test_image_spellings import hosts_with_a_pool
from test_images import BUSY, REFUSED
from test_libvirt_library import library_path
from test_users import needs_root

# flake8: noqa: F401, F811

NO_DISKS = ["--image-disk", "none"]


def rule_of(host):
    return host.socket.with_name(host.socket.name + ".uncarried-names")


def refusal(host, *words):
    done = host.tenure("run", *words, *NO_DISKS, "--wait", "20", "--", "true")
    assert done.returncode == REFUSED, done.stderr
    return done.stderr


@pytest.mark.parametrize("way", ["--image", "--shared-image", "--lease"])
def test_a_host_that_has_swapped_two_names_is_refused(cluster, pool, way):
    alpha, beta = join(cluster, pool, alpha=POOL + '"/dev/disk/by-id/absent" = "data"',
                       beta='"{pool}" = "data"\n"/dev/disk/by-id/absent" = "pool-1"')
    alpha.hold("--image", pool / "old", "--wait", "20")
    assert f'{pool}/.tenure-name" says "pool-1"' in refusal(beta, way, pool / "old")


@pytest.mark.parametrize("first", ["outer", "inner"])
def test_so_is_one_that_names_a_folder_above_or_below(cluster, pool, first):
    (pool / "gold").mkdir()
    (image := pool / "gold/vm").touch()
    hosts = join(cluster, pool, outer=POOL + '"/absent" = "gold"',
                 inner='"{pool}/gold" = "gold"\n"/absent" = "pool-1"')
    holder, other = hosts if first == "outer" else reversed(hosts)
    holder.hold("--image", image, "--wait", "20")
    assert ".tenure-name" in refusal(other, "--image", image)


def test_a_name_can_be_typed_in_but_no_link_is_followed(cluster, pool):
    [alpha] = join(cluster, pool, alpha=POOL)
    (secret := cluster.folder / "secret").write_text("password")
    (pool / ".tenure-name").symlink_to(secret)
    assert "password" not in refusal(alpha, "--image", pool / "old")
    (pool / ".tenure-name").unlink()
    (pool / ".tenure-name").write_bytes(b"pool-1 \r\n")
    assert attempt(alpha, "--image", pool / "old", *NO_DISKS, "--wait", "20") == 0


@needs_root
def test_a_guest_is_refused_on_a_folder_that_its_host_calls_local(cluster, join_lun_hosts):
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    folder = file.parents[1]
    assert alpha.launch("first", file).outcome == "started"
    beta.socket.with_name(beta.socket.name + ".names").unlink()  # As if it had joined so.
    beta.configure(f'image_names."{folder}" = "local"')
    assert f'calls that folder "local to {socket.gethostname()}"' in beta.launch("vm", file).outcome


@needs_root
def test_each_mount_in_a_named_folder_carries_its_own_name(cluster, join_lun_hosts):
    """The two hosts have the same settings, but one has mounted gold where the other has vm17."""
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    for host in alpha, beta:
        host.libvirtd.mount(file.parent, "fuse", "nbdfuse")
    alpha.hold("--image", file, "--wait", "20")
    beta.libvirtd.mount(moved := file.parent.rename(file.parent.with_name("gold")), "fuse", "nbdfuse")
    assert 'says "pool-1/vm17"' in refusal(beta, "--image", moved / file.name)


@needs_root
def test_so_is_one_that_mounts_only_a_folder_inside(cluster, join_lun_hosts):
    """S310. Beta cannot see the file at the top of alpha's mount."""
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    beta.libvirtd.mount(file.parent, "fuse", "nbdfuse")
    alpha.hold("--image", file, "--wait", "20")
    assert 'says "a folder in pool-1"' in refusal(beta, "--image", file)


def hosts_with_an_inner_mount(cluster, join_lun_hosts):
    """`silver` stands for a mount of a folder inside `outer`."""
    outer, silver = cluster.folder / "pool", cluster.folder / "silver"
    hosts = join_lun_hosts(f'[image_disks]\n"{outer}" = [{ARRAY}]\n"{silver}" = [{ARRAY}]\n'
                           f'[image_names]\n"{outer}" = "gold"\n"{silver}" = "silver"')
    for folder in outer, silver:
        folder.mkdir()
        for host in hosts:
            host.libvirtd.mount(folder, "fuse", "nbdfuse")
    (outer / "disk.img").write_text("data")
    return *hosts, outer / "disk.img", silver / "disk.img"


@needs_root
def test_even_if_each_host_reaches_the_image_by_a_link_of_its_own(cluster, join_lun_hosts):
    """S260."""
    alpha, beta, outer, inner = hosts_with_an_inner_mount(cluster, join_lun_hosts)
    alpha.hold("--image", outer, "--wait", "20")
    os.link(outer, inner)
    assert "it has 2 hard links" in refusal(beta, "--image", inner)


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="S260: they share no named folder")
def test_or_it_is_moved_into_that_folder_under_its_holder(cluster, join_lun_hosts):
    alpha, beta, outer, inner = hosts_with_an_inner_mount(cluster, join_lun_hosts)
    alpha.hold("--image", outer, "--wait", "20")
    outer.rename(inner)
    assert attempt(beta, "--image", inner, "--wait", "4") in (BUSY, REFUSED)


@needs_root
def test_an_images_folder_that_cannot_carry_the_name_is_refused(cluster, pool):
    """S260. So is the reload from 0.4.1, if an image is open there."""
    (folder := pool / "vms").mkdir()
    (folder / "vm").touch()
    cluster.format()
    alpha = Host(cluster, "alpha")
    (alpha.folder / "tenure.toml").write_text("[image_names]\n" + POOL.format(pool=pool))
    alpha.start_daemon("--config", alpha.folder / "tenure.toml", under=[
        "unshare", "--mount", "sh", "-c", 'mount -o bind,ro "$0" "$0" && exec "$@"', pool])
    alpha.await_event()
    (pool / ".tenure-name").write_text("pool-1")
    assert f'{folder}/.tenure-name" cannot be written' in refusal(alpha, "--image", folder / "vm")
    rule_of(alpha).unlink()
    with open(folder / "vm"):
        assert f'no guest could start on "{folder}/vm"' in alpha.tenure("restart").stderr
    (folder / ".tenure-name").write_text("a folder in pool-1")
    assert attempt(alpha, "--image", folder / "vm", *NO_DISKS, "--wait", "20") == 0


@needs_root
@pytest.mark.parametrize("name", ["data", "local"])
def test_outside_a_lab_a_drive_with_no_identity_is_refused(join_lun_hosts, name):
    alpha, _ = join_lun_hosts(f'image_disks."/dev/*" = [{ARRAY}]\n'
                              f'image_names."{{dev}}/vdb" = "{name}"')
    rule_of(alpha).write_text("refused")
    for drive in alpha.nameless, alpha.nameless_part:
        assert "no room to carry" in alpha.launch("vm", drive).outcome
    assert alpha.launch("vm", alpha.volume).outcome == "started"


@needs_root
def test_a_drive_that_is_called_local_keeps_its_identity(join_lun_hosts):
    """As a SAS array's LUN can be by mistake, since nothing shows that it is shared."""
    alpha, beta = hosts = join_lun_hosts(f'image_disks."/dev/*" = [{ARRAY}]')
    for host in hosts:
        host._put("block/vdb/device/wwid", "naa.sas")
        host._put("block/vdb/device/state", "running")
    beta.configure(f'image_names."{beta.nameless}" = "local"')
    assert alpha.launch("first", alpha.nameless).outcome == "started"
    assert "held by host alpha" in beta.launch("second", beta.nameless).outcome


@needs_root
def test_the_reload_from_the_last_release_refuses_such_a_drive_first(join_lun_hosts, monkeypatch):
    """A daemon with a real watchdog passes that variable, and one of 0.4.1 notes no rule."""
    monkeypatch.setenv("TENURE_DEMANDS_IDENTITIES", "1")
    alpha, _ = join_lun_hosts('image_names."{dev}/vdb" = "data"')
    holder = alpha.hold("--image", alpha.nameless, "--wait", "20")
    rule_of(alpha).unlink()
    said = alpha.tenure("restart").stderr
    assert f'no guest could start on "{alpha.nameless}"' in said and "WWID" in said
    assert holder.poll() is None and alpha.attempt("--image", alpha.nameless) == BUSY


def test_and_names_each_folder_or_refuses(cluster, pool):
    alpha, beta = join(cluster, pool, alpha=POOL, beta='"{pool}" = "data"')
    for host in alpha, beta:
        rule_of(host).unlink()
    assert alpha.tenure("restart").returncode == 0
    assert (pool / ".tenure-name").read_text() == "pool-1\n"
    assert 'says "pool-1"' in beta.tenure("restart").stderr
