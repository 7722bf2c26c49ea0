"""`tenure lost`, definitions and rescues, on real daemons.

The Python package calls the C interface, which calls the C++ one, so these cover all three.
"""

import json
import os
import subprocess
import time

import pytest
from small_cluster import PATIENCE, eventually

PAST_A_START = 14  # Seconds. A rescued command has started once it has run for 10.


def lost(host, *words):
    done = host.tenure("lost", "--json", *words)
    assert done.returncode == 0, done.stderr
    return {lease["name"]: lease for lease in map(json.loads, done.stdout.splitlines())}


def finish(program):
    assert program.wait(3 * PATIENCE) == 0


def test_a_dead_hosts_guests_are_listed_rescued_and_forgotten(cluster, python, tmp_path):
    cluster.format("--timers", "fast")
    alpha, beta = cluster.join("alpha", "beta")
    (tmp_path / "xml").write_bytes(b"<domain/>\0\xff")
    alpha.hold("plain", "007")
    assert alpha.gets("stopped")
    for name in ("web", "changing"):
        alpha.hold(name, "--definition", tmp_path / "xml", "--priority", "-3", "--memory", "2GiB",
                   "--image-disk", "1")
    finish(python(alpha, "client.mark_changing('changing')"))
    assert alpha.tenure("restart").returncode == 0
    generation = alpha.status("web")["leases"][0]["holder"]["generation"]
    watch = beta.start_tenure("lost", "--watch", "--json", "007")
    assert lost(beta) == {}

    alpha.daemon.kill()
    assert json.loads(watch.stdout.readline())["lost"]
    leases = lost(beta)
    assert {name: lease["definition"] for name, lease in leases.items()} == {
        "007": "none", "changing": "changing", "plain": "none", "web": "ready"}
    assert (leases["web"]["host_name"], leases["web"]["generation"]) == ("alpha", generation)
    assert leases["web"]["guest"] == {"name": "web", "kind": "command", "priority": -3,
                                      "memory_bytes": 2 << 30, "image_disks": [1]}
    assert beta.tenure("lost", "web").stdout.startswith("web: lost by alpha (ID ")

    assert beta.tenure("lost", "--forget", "007").returncode == 0
    assert json.loads(watch.stdout.readline()) == {"name": "007", "lost": False}
    assert beta.tenure("lost", "--forget", "007").returncode == 76
    assert beta.gets("plain", wait=PATIENCE)
    finish(python(beta, """
        from pytest import raises
        changing, web = next(client.watch_lost())
        with raises(tenure.Refused, match="changing"):
            client.definition("changing")
        client.give_back("web", client.rescue(web, wait=30))
        with raises(tenure.Outdated):
            client.rescue(web)

        # A start that fails.
        generation = client.rescue(client.lost()[1], wait=30)
        with client.acquire("web", image_disks=[1]) as lease:
            assert lease.generation == generation and client.lost() == [changing]
            with raises(tenure.Refused):
                client.give_back("web")
        assert (client.lost()[1].generation, client.lost()[1].tries) == (generation, 2)

        # One that needs more disks, and is then stopped on purpose.
        client.rescue(client.lost()[1], wait=30)
        with client.acquire("web", wait=30):
            client.settle("web")
            assert client.definition("web") == tenure.Definition(web.guest, b"<domain/>\\0\\xff")
        assert client.lost() == [changing]
        client.rescue(changing, wait=30)
        """))
    assert eventually(lambda: lost(beta))["changing"]["tries"] == 1


def test_bad_definitions_are_refused_and_change_nothing(python, hosts, tmp_path):
    finish(python(hosts[0], """
        from pytest import raises
        good = tenure.Definition(tenure.Guest("g"), os.urandom(256 << 10))
        with raises(tenure.Outdated):
            client.define("vm", good)
        with client.acquire("vm") as lease:
            client.define("vm", good, lease.generation)
            with raises(tenure.Outdated):
                client.undefine("vm", lease.generation + 1)
            for guest, body in [(good.guest, good.body + b"x"), (tenure.Guest("n" * 256), b""),
                                (tenure.Guest(image_disks=(3,)), b"")]:
                with raises(tenure.Refused):
                    client.define("vm", tenure.Definition(guest, body))
            assert client.definition("vm") == good
            client.undefine("vm")
            with raises(tenure.Refused, match="no definition"):
                client.definition("vm")
        """))
    for words in (["run", "vm", "--definition", tmp_path / "missing", "--", "true"],
                  ["run", "vm", "--definition", "/dev/zero", "--", "true"],
                  ["run", "vm", "--priority", "1", "--", "true"], ["lost", "--forget"]):
        assert hosts[0].tenure(*words).returncode == 2


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a second user")
def test_any_user_may_list_and_only_root_may_do_more(python, hosts):
    finish(python(hosts[0], """
        from pytest import raises
        client.acquire("vm")
        client.define("vm", secret := tenure.Definition(tenure.Guest(), b"password"))
        os.setuid(65534)
        assert client.lost() == []
        gone = tenure.LostLease("vm", 1, "", 1, (), "none", None, 0, 0)
        for call in (client.definition, client.mark_changing, client.undefine, client.settle,
                     client.give_back, client.forget, lambda name: client.define(name, secret),
                     lambda name: client.rescue(gone)):
            with raises(tenure.Refused, match="only root"):
                call("vm")
        """))


def lose(cluster, tmp_path, *names, definition="old"):
    """Returns a host that lists those leases, each with the definition in the file `old`."""
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    (tmp_path / "old").write_text(definition)
    for name in names:
        alpha.hold(name, "--definition", tmp_path / "old")
    alpha.daemon.kill()
    assert beta.start_tenure("lost", "--watch").stdout.readline()
    return beta


def start_rescued(python, host, name, *words):
    """Rescues it and runs it. The rescuer then ends, and leaves the rescue open."""
    rescuer = python(host, """
        [lease] = [lease for lease in client.lost() if lease.name == sys.argv[1]]
        print(client.rescue(lease, wait=30))
        sys.stdin.read()
        """, name)
    rescue = {"TENURE_LEASE": name, "TENURE_RESCUE": str(int(rescuer.stdout.readline()))}
    guest = host.cluster.start(
        host.cluster.bin_dir / "tenure", "run", name, *words, "--", "sh", "-c", "echo; exec cat",
        env={**host.environment, **rescue}, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert guest.stdout.readline()
    rescuer.stdin.close()
    finish(rescuer)
    return guest


def test_a_rescued_command_undoes_no_change_of_its_definition(cluster, python, tmp_path):
    host = lose(cluster, tmp_path, "changing", "changed", "rewritten")
    for name in ("changing", "changed"):
        start_rescued(python, host, name, "--definition", tmp_path / "old")
    (tmp_path / "new").write_text("new")
    start_rescued(python, host, "rewritten", "--definition", tmp_path / "new")
    finish(python(host, f"""
        from pytest import raises
        at_first = client.definition("rewritten").body
        client.mark_changing("changing")
        client.define("changed", tenure.Definition(tenure.Guest(), b"new"))
        time.sleep({PAST_A_START})
        assert client.definition("changed").body == b"new"
        with raises(tenure.Refused, match="changing"):
            client.definition("changing")
        assert at_first == b"new"
        """))


def test_a_rescued_command_that_has_run_stays_stopped_with_no_rescuer(cluster, python, tmp_path):
    host = lose(cluster, tmp_path, "fails", "runs")
    for name, words, seconds in [("fails", ["--definition", tmp_path / "old"], 0),
                                 ("runs", [], PAST_A_START)]:
        guest = start_rescued(python, host, name, *words)
        time.sleep(seconds)
        guest.stdin.close()
        finish(guest)
    assert list(lost(host)) == ["fails"]


def test_a_reader_takes_no_guest_off_the_list(cluster, tmp_path):
    host = lose(cluster, tmp_path, "vm")
    host.tenure("run", "--shared", "vm", "--wait", "30", "--", "true").check_returncode()
    assert "vm" in lost(host)
    host.hold("x")
    assert host.tenure("run", "vm", "x", "--", "true").returncode == 75
    assert lost(host)["vm"]["definition"] == "ready"
    host.tenure("run", "vm", "y", "--wait", "30", "--", "true").check_returncode()
    assert lost(host) == {}


def test_a_rescue_into_a_full_will_loses_no_definition(cluster, python, tmp_path):
    finish(python(lose(cluster, tmp_path, "vm"), """
        from contextlib import suppress
        held = []
        for size in (256 << 10, 16 << 10, 1):
            with suppress(tenure.Refused):
                while True:
                    held.append(client.acquire(name := str(len(held))))
                    client.define(name, tenure.Definition(tenure.Guest(), os.urandom(size)))
        with suppress(tenure.Refused):
            client.rescue(client.lost()[0], wait=30)
            held.append(client.acquire("vm"))
            client.settle("vm")
        assert client.definition("vm").body == b"old"
        """))


def test_a_cordoned_host_can_forget(cluster, tmp_path):
    host = lose(cluster, tmp_path, "vm")
    host.tenure("cordon", "beta").check_returncode()
    assert host.tenure("lost", "--forget", "vm").returncode == 0
