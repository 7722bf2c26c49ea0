"""The metric that names dead hosts."""

from small_cluster import Host, eventually


def test_a_death_is_still_named_once_its_id_is_used_again(cluster):
    cluster.format("--renew", "1", "--fence", "15")
    [alpha] = cluster.join("alpha")
    host_id = alpha.event("joined")["host_id"] % 2 + 1

    def boot():
        host = Host(cluster, "beta")
        host.start_daemon("--host-id", str(host_id))
        eventually(lambda: host.event("joined"))
        return host

    boot().daemon.kill()
    boot()
    eventually(lambda: any(host["epoch"] == 2 for host in alpha.status()["hosts"]))
    metrics = alpha.tenure("metrics").stdout
    assert f'tenure_dead_host{{name="beta",host_id="{host_id}",epoch="1"}} 1' in metrics
