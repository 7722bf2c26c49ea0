"""What keeps a host from joining is a problem to `tenure doctor`."""

import json

import pytest

from small_cluster import PATIENCE, Host, eventually


def write_settings(host, disks, more=""):
    settings = host.folder / "tenure.toml"
    settings.write_text(f"disks = {json.dumps(disks)}\n{more}\n")
    return settings


def problems(host, disks, more=""):
    """Some problems are the test machine's own, so callers look for one."""
    done = host.tenure("doctor", "--json", "--config", write_settings(host, disks, more))
    return {f["summary"] for f in json.loads(done.stdout)["findings"] if f["level"] == "problem"}


@pytest.mark.parametrize("mistake, named", [
    ('[image_disks]\n"vm-a-*" = [1]\n"vm-b-*" = [2]\n"vm-c-*" = [3]', "vm-c-*"),
    ("host_id = 17", "host ID 17"),
    ('socket_group = "no-such-group"', "no-such-group"),
], ids=["disks-counted-from-1", "host-id", "group"])
def test_settings_that_the_daemon_refuses(cluster, mistake, named):
    cluster.format()
    host = Host(cluster, "alpha")
    daemon = host.start_daemon("--config", write_settings(host, cluster.disks, mistake))
    assert daemon.wait(PATIENCE) != 0
    assert any(named in problem for problem in problems(host, cluster.disks, mistake))
    assert not any(named in problem for problem in problems(host, cluster.disks))


@pytest.mark.parametrize("socket, named", [("no/socket", "no folder"), ("x" * 120, "bytes long")],
                         ids=["no-folder", "too-long"])
def test_a_socket_that_cannot_be_made(cluster, socket, named):
    cluster.format()
    host = Host(cluster, "alpha")
    for name, wrong in (socket, True), ("socket", False):
        settings = write_settings(host, cluster.disks, f'socket = "{host.folder / name}"')
        done = cluster.tenure("doctor", "--json", "--config", settings)
        assert wrong == any(f["level"] == "problem" and named in f["summary"]
                            for f in json.loads(done.stdout)["findings"])


def test_a_disk_that_is_exported_read_only(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    read_only = cluster.export(cluster.folder / "ro", "-r", "file", cluster.folder / "disk2")
    disks = [*cluster.disks[:2], read_only]
    assert any("export is read-only" in problem for problem in problems(host, disks))
    assert not any("read-only" in problem for problem in problems(host, cluster.disks))


def test_the_address_of_a_disk_that_has_been_replaced(cluster):
    cluster.format("--renew", "1", "--fence", "16")
    old = cluster.disks
    cluster.disks = [*old[:2], cluster.add_disk("new")]
    [alpha] = cluster.join("alpha")
    assert alpha.tenure("disk", "repair", "2", "--vacated").returncode == 0
    for host in alpha, Host(cluster, "was-down"):
        assert any("has been replaced" in problem for problem in problems(host, old))
        assert not any("has been replaced" in problem for problem in problems(host, cluster.disks))
        assert "tenure disk repair 2" in host.tenure(
            "doctor", "--config", write_settings(host, old)).stdout


def test_a_host_id_that_another_host_has(cluster):
    cluster.format()
    alpha, beta = Host(cluster, "alpha"), Host(cluster, "beta")
    alpha.start_daemon("--host-id", "3")
    eventually(lambda: alpha.event("voting"))
    taken = 'host "alpha" has host ID 3'
    assert taken not in problems(alpha, cluster.disks, "host_id = 3")
    assert taken in problems(beta, cluster.disks, "host_id = 3")
    assert taken not in problems(beta, cluster.disks, "host_id = 4")
    beta.start_daemon("--host-id", "3")
    eventually(lambda: "waiting: host ID 3" in beta.log())
    assert taken in problems(beta, cluster.disks, "host_id = 3")
