"""A503. A daemon that takes over renews, though its folder's file system does not answer."""

import os
import re

from small_cluster import eventually


def renewal(cluster):
    dump = cluster.tenure("dump", "--json", *cluster.disks).stdout
    return max(map(int, re.findall(r'"renewal": *(\d+)', dump)))


def test_a_new_daemon_renews_while_a_write_to_its_folder_hangs(cluster, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(cluster.folder))
    cluster.format()
    [alpha] = cluster.join("alpha")
    holder = alpha.hold("vm", "--wait", "30")
    alpha.daemon.kill()
    alpha.daemon.wait()
    # Whoever opens a pipe waits for its other end.
    os.mkfifo(draft := cluster.folder / "settings-in-use.toml.new")
    last = renewal(cluster)
    alpha.start_daemon()

    eventually(lambda: renewal(cluster) > last + 2)
    assert not alpha.event("resumed")
    draft.read_text()
    alpha.await_event("resumed")
    assert not alpha.gets("vm")
    assert holder.poll() is None
