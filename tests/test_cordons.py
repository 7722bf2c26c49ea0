"""A cordoned host keeps what it holds, and takes nothing new."""

import json

import pytest
from small_cluster import eventually
from test_disk_health import from_disks, states, with_spoiling

CORDONS = slice(4288 * 512, 4352 * 512)


def is_refused(host, lease="new"):
    done = host.tenure("run", lease, "--wait", "20", "--", "true")
    assert done.returncode in (0, 69), done.stderr
    assert ("is cordoned" in done.stderr) == (done.returncode == 69), done.stderr
    return done.returncode == 69


def succeeds(done):
    assert done.returncode == 0, done.stderr


def cordoned(host):
    return {row["name"] for row in host.status()["hosts"] if row["cordoned"]}


def leave(host):
    eventually(lambda: host.tenure("leave").returncode == 0)
    host.daemon.wait()


def test_a_cordoned_host_keeps_its_leases_and_takes_no_more(cluster):
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    beta.hold("kept")
    alpha.hold("awaited")
    waiter = beta.start_tenure("run", "awaited", "--wait", "600", "--", "true")

    succeeds(alpha.tenure("cordon", "beta"))
    assert waiter.wait(30) == 69 and "is cordoned" in waiter.stderr.read()
    assert is_refused(beta) and not is_refused(alpha)
    assert not alpha.gets("kept")
    assert cordoned(alpha) == {"beta"}
    assert {row["name"] for row in from_disks(cluster)["hosts"] if row["cordoned"]} == {"beta"}
    assert "beta  cordoned" in alpha.tenure("status").stdout

    succeeds(beta.tenure("restart"))
    assert is_refused(beta) and not alpha.gets("kept")
    succeeds(beta.tenure("uncordon", "beta"))
    assert not is_refused(beta)
    eventually(lambda: not cordoned(alpha))


def test_a_cordoned_host_takes_back_its_own_offer_and_no_other(cluster, python):
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    program = python(beta, """
        import pytest, subprocess
        giver = tenure.Client(sys.argv[1])
        paused, arriving = client.acquire("paused", wait=20), giver.acquire("arriving", wait=20)
        subprocess.run([sys.argv[2], "cordon", "beta"], check=True)
        paused.offer()
        arriving.offer()
        client.acquire("paused", presents=paused.generation, wait=20).release()
        with pytest.raises(tenure.Unavailable, match="is cordoned"):
            client.acquire("arriving", presents=arriving.generation, wait=20)
        """, alpha.socket, cluster.bin_dir / "tenure")
    assert program.wait(90) == 0


def test_a_cordon_outlives_a_reboot_a_new_disk_and_a_maintenance(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    leave(beta)
    succeeds(alpha.tenure("cordon", "beta"))

    def cordons_on(disk):
        return cluster.start_of(disk)[CORDONS]

    cluster.swap_disk(0)
    eventually(lambda: alpha.tenure("disk", "repair", "0").returncode == 0)
    eventually(lambda: alpha.status() and cordons_on("disk0") == cordons_on("disk1"))
    leave(alpha)
    succeeds(cluster.tenure("maintain", *cluster.disks, "--hosts", "6"))

    (beta,) = cluster.join("beta")
    assert is_refused(beta)


def test_an_unreadable_bucket_is_mended_though_it_lists_nobody(cluster):
    cluster.format()
    spoil = with_spoiling(cluster, 0)
    (alpha,) = cluster.join("alpha")
    cluster.stop_disk(2)
    before = cluster.start_of("disk0")[CORDONS]
    spoil(4300)
    eventually(lambda: alpha.status() and cluster.start_of("disk0")[CORDONS] != before)
    eventually(lambda: states(alpha.status())[0] == "ok")


def test_a_name_that_no_host_has_is_refused(cluster):
    cluster.format()
    (alpha,) = cluster.join("alpha")
    for verb in ("cordon", "uncordon"):
        done = alpha.tenure(verb, "Alpha", "--json")
        assert done.returncode == 2
        assert json.loads(done.stderr)["message"] == 'no host has the name "Alpha"'
    assert not is_refused(alpha)


@pytest.mark.parametrize("name_bytes", [8, pytest.param(94, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="R404"))])
def test_a_full_host_can_set_one(cluster, name_bytes):
    cluster.format()
    (alpha,) = cluster.join("alpha")
    alpha.hold(*(f"vm{number}".ljust(name_bytes, "x") for number in range(4096)), "--wait", "30")
    succeeds(alpha.tenure("cordon", "alpha"))
