"""More hosts join than the disks were formatted for, while a lease is held."""

import json

from small_cluster import Host, eventually

TEBIBYTE = 1 << 40


def test_a_cluster_grows_past_its_format_while_a_lease_is_held(cluster):
    files = [cluster.folder / f"large{number}" for number in range(3)]
    cluster.disks = [cluster.add_disk(file.name, size=TEBIBYTE) for file in files]
    done = cluster.tenure("format", *cluster.disks, "--hosts", "1", "--timers", "fast")
    assert "can grow to 6144 hosts" in done.stdout, done.stderr
    # The spare IDs' areas and wills would be 36 GiB.
    assert files[0].stat().st_blocks * 512 < 300 << 20

    # One at a time: two claims of one ID can both lose, which wastes it for a fence time.
    first = [cluster.join(name)[0] for name in ("alpha", "beta", "gamma")]
    holder = first[0].hold("vm")
    assert sorted(host.status()["host_id"] for host in first) == [1, 2, 3]

    delta = Host(cluster, "delta")
    delta.start_daemon()
    eventually(lambda: delta.event("voting"))
    assert "opening the host IDs up to 128" in delta.log()
    assert 3 < delta.status()["host_id"] <= 128
    assert not delta.gets("vm")
    delta.hold("other")
    assert not first[1].gets("other")

    outside = cluster.tenure("status", "--json", *(f"--disk={disk}" for disk in cluster.disks))
    for status in (first[2].status(), json.loads(outside.stdout)):
        assert len(status["hosts"]) == 4 and status["host_ids"] == 128
    assert holder.poll() is None
    holder.stdin.close()
    assert delta.gets("vm", wait=30)
    assert not any(host.event("expired") for host in first)
