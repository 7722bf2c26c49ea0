"""What one host says of the others: those that lack a disk, are silent, or cannot be dated."""

import json
import re
import signal

from onlooker import disk_options, outside, take
from small_cluster import PATIENCE, Host, eventually
from test_disk_health import with_write_errors
from test_lease_states import seconds_with_no_gap
from test_status import stop

# A host is late after 4 s, and no test lasts until a verdict.
NO_VERDICTS = ["--renew", "1", "--fence", "120"]


def peer_findings(run, *disks):
    report = json.loads(run("doctor", "--json", *disks).stdout)
    return [(f["level"], f["summary"]) for f in report["findings"] if f["check"] == "peers"]


def assert_everybody_names(cluster, peer, trouble):
    eventually(lambda: peer.status()["health_detail"].endswith(trouble))
    assert peer.status()["health"] == "degraded"
    narrowed = peer.tenure("status", "--host", peer.name).stdout.splitlines()[0]
    assert "degraded" in narrowed and trouble in narrowed
    assert trouble in outside(cluster)["health_detail"]
    assert ("warning", trouble) in peer_findings(peer.tenure)
    assert ("warning", trouble) in peer_findings(cluster.tenure, *cluster.disks)


def test_health_names_a_host_that_has_lost_its_path_to_an_array(cluster):
    cluster.format(*NO_VERDICTS)
    [beta] = cluster.join("beta")
    path = cluster.folder / "path"
    path.symlink_to(cluster.folder / "disk0")
    alpha = Host(cluster, "alpha")
    alpha.start_daemon(disks=[own := cluster.serve(path), *cluster.disks[1:]])
    eventually(lambda: alpha.event("voting") and beta.status()["health"] == "healthy")

    cluster.servers[own].send_signal(signal.SIGSTOP)
    assert_everybody_names(cluster, beta, "alpha lacks disk 0")
    assert {host["name"]: host["lacks_disks"] for host in beta.status()["hosts"]} == {
        "alpha": [0], "beta": []}

    cluster.servers[own].send_signal(signal.SIGCONT)
    eventually(lambda: beta.status()["health"] == "healthy")


def test_health_names_a_host_whose_writes_an_array_refuses(cluster):
    cluster.format(*NO_VERDICTS)
    switch = with_write_errors(cluster, 1)
    alpha = Host(cluster, "alpha")
    alpha.start_daemon()
    path = cluster.folder / "path"
    path.symlink_to(cluster.folder / "disk1")
    cluster.disks[1] = cluster.serve(path)
    [beta] = cluster.join("beta")
    eventually(lambda: alpha.event("voting"))

    switch.touch()
    assert_everybody_names(cluster, beta, "alpha lacks disk 1")


def test_every_answer_says_that_a_holder_is_silent(cluster, python):
    cluster.format(*NO_VERDICTS)
    alpha, beta = cluster.join("alpha", "beta")
    clients = [take(alpha, "vm"), take(alpha, "base", shared=True)]
    eventually(lambda: beta.tenure("who", "vm", "base").stdout.count("claimed") == 0)
    eventually(lambda: "silent" not in beta.tenure("who", "vm", "base").stdout)
    eventually(lambda: "silent" not in beta.tenure("run", "vm", "--", "true").stderr)

    stop([alpha])
    assert_everybody_names(cluster, beta, "alpha is silent")
    told = re.compile(r"silent for at least (\d+) s: if that lasts, the lease can move in about "
                      r"(\d+) s")
    for words in (["who", "vm"], ["who", "base"], ["elect", "vm"], ["status", "vm"],
                  ["run", "vm", "--", "true"], ["run", "base", "--wait", "0.1", "--", "true"]):
        found = eventually(lambda: told.search((done := beta.tenure(*words)).stdout + done.stderr))
        # The fence time and the drain, give or take the rounding.
        assert int(found[1]) >= 4 and 121 <= int(found[1]) + int(found[2]) <= 124, words
    done = beta.tenure("who", "vm", "--json")
    holder = json.loads(done.stdout)["holder"]
    assert done.returncode == 0 and 122 < holder["silent_for"] + holder["moves_in"] < 123

    program = python(beta, """
        holder = client.who_holds(["vm"])[0].holder
        print(round(holder.silent_for + holder.moves_in))
        while True:
            try:
                client.acquire("vm")
            except tenure.Busy as busy:
                if busy.holder.silent_for:
                    sys.exit(print(round(busy.holder.silent_for + busy.holder.moves_in)))
        """)
    assert program.communicate(timeout=PATIENCE)[0].split() == ["122", "122"]
    for client in clients:
        client.close()


def test_with_every_host_off_the_disks_show_no_age(cluster):
    cluster.format(*NO_VERDICTS)
    hosts = cluster.join("alpha", "beta")
    holder = take(hosts[0], "vm")
    eventually(lambda: outside(cluster, "vm")["leases"][0]["holder"])
    stop(hosts)

    status = outside(cluster, "vm")
    assert status["health"] == "unavailable"
    assert [(host["state"], host["renewed_ago"], host["expires_in"])
            for host in status["hosts"]] == [("unknown", None, None)] * 2
    shown = status["leases"][0]["holder"]
    assert shown["silent_for"] > 4 and shown["moves_in"] is None
    text = cluster.tenure("status", *disk_options(cluster.disks)).stdout
    assert "all may have stopped long ago" in text
    assert not re.search(r"healthy|live|s ago", text)
    holder.close()


def test_who_tells_a_dead_hosts_draining_lease_from_a_held_and_a_free_one(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    # No name is free after a death that nobody watched: see the next test.
    eventually(lambda: seconds_with_no_gap(cluster) >= 6)
    clients = [take(alpha, "vm"), take(beta, "own")]
    cluster.stop_disk(2)
    stop([alpha])

    eventually(lambda: "vm: draining" in beta.tenure("who", "vm").stdout)
    assert [beta.tenure("who", *names).returncode
            for names in (["own"], ["vm"], ["own", "vm"], ["vm", "free"])] == [0, 3, 3, 1]
    for client in clients:
        client.close()


def test_who_calls_no_name_free_that_waits_for_a_death_which_nobody_watched(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    [alpha] = cluster.join("alpha")
    holder = take(alpha, "vm")
    stop([alpha])
    cluster.stop_disk(2)
    [beta] = cluster.join("beta")

    eventually(lambda: "vm: draining" in beta.tenure("who", "vm").stdout)
    done = beta.tenure("who", "free")
    assert done.returncode == 3 and "cannot rule out a holder" in done.stdout
    assert beta.tenure("run", "free", "--wait", "3", "--", "true").returncode != 0
    holder.close()
