"""R143. Hosts compare their [image_names], so that one image does not get two leases."""

import pytest
from shared_luns import ARRAY, join_lun_hosts
from small_cluster import PATIENCE, Host, eventually
from test_bundles import attempt
from test_image_paths import pool
from test_image_spellings import hosts_with_a_pool
from test_images import BUSY, REFUSED
from test_libvirt_library import library_path
from test_users import needs_root

# flake8: noqa: F401, F811

POOL = '"{pool}" = "pool-1"\n'


def join(cluster, pool, **tables):
    cluster.format()
    hosts = [Host(cluster, name) for name in tables]
    for host, table in zip(hosts, tables.values()):
        (host.folder / "tenure.toml").write_text("[image_names]\n" + table.format(pool=pool))
        host.start_daemon("--config", host.folder / "tenure.toml")
    for host in hosts:
        host.await_event()
    return hosts


@pytest.mark.parametrize("other", ['"{pool}" = "pool-a"', POOL + '"{pool}/gold" = "pool-2"'],
                         ids=["name", "inner folder"])
def test_a_host_with_another_name_for_a_held_image_is_refused(cluster, pool, other):
    (pool / "gold").mkdir()
    (image := pool / "gold/vm").touch()
    alpha, beta = join(cluster, pool, alpha=POOL, beta=other)
    holder = alpha.hold("--image", image, "--image-disk", "none")
    assert alpha.tenure("restart").returncode == 0
    done = beta.tenure("run", "--image", image, "--", "true")
    assert done.returncode == REFUSED and "host alpha" in done.stderr
    assert attempt(beta, "--image", "rbd://pool/vm", "--image-disk", "none") == 0
    assert attempt(alpha, "--image", pool / "new", "--image-disk", "none", "--wait", "20") == 0

    holder.communicate(timeout=PATIENCE)
    eventually(lambda: alpha.tenure("leave").returncode == 0)
    for name_file in list(pool.rglob(".tenure-name")):
        name_file.unlink()
    assert attempt(beta, "--image", image, "--image-disk", "none", "--wait", "20") == 0


def test_a_name_can_be_added_host_by_host(cluster, pool):
    alpha, beta = join(cluster, pool, alpha=POOL, beta=POOL + '"{pool}-too" = "pool-2"')
    alpha.hold("--image", pool / "old")
    beta.hold("--image", pool / "new")
    assert attempt(beta, "--image", pool / "old") == attempt(alpha, "--image", pool / "new") == BUSY


@needs_root
def test_a_guest_is_refused_too_though_no_daemon_has_read_the_names(cluster, join_lun_hosts):
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse", named=False)
    for host in alpha, beta:
        folder = file.parents[1]
        host.configure(f'image_disks."{folder}" = [{ARRAY}]\n'
                       f'image_names."{folder}" = "{host.name}"')
    assert alpha.launch("first", file).outcome == "started"
    assert "[image_names]" in beta.launch("second", file).outcome
