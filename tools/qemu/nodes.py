"""tenure-node.service under systemd, and certain fences on a real watchdog driver."""

import time

from qemu.cluster import I6300ESB, Cluster, Host, expect, expect_text
from qemu.fencing import signal
from qemu.guest import wait_for
from qemu.open_bugs import open_bug

# It stands for a cluster manager, and knows nothing of Tenure.
MANAGER = """
[Service]
Environment=TENURE_GENERATION=1
ExecStart=/bin/bash /share/writer
[Install]
WantedBy=multi-user.target
"""


def await_write(cluster: Cluster) -> None:
    began = time.time()
    wait_for("the manager to write", lambda: cluster.writes and cluster.writes[-1].after > began)


def fence(node: Host, fencer: Host) -> float:
    began = time.time()
    fencer.run(f"tenure fence {node.name} --certain")
    expect(node.monitor.times_of("RESET", began), "it succeeded before the reset")
    return time.time() - began


def life_of_a_node(cluster: Cluster) -> str:
    node, fencer = cluster.boot(I6300ESB, I6300ESB)
    fencer.join()
    node.join()
    node.run(f"cp {cluster.share('manager', MANAGER)} /etc/systemd/system/corosync.service\n"
             "systemctl enable --now tenure-node corosync; sync")
    await_write(cluster)
    node.run("systemctl stop tenure-node")
    expect(node.attempt("systemctl is-active corosync").status != 0, "it ran without its lease")
    expect_text("without its node lease",
                fencer.attempt(f"tenure fence {node.name} --certain").output)
    node.run("systemctl start corosync")
    await_write(cluster)
    obeyed = fence(node, fencer)
    await_write(cluster)

    # The next boot cannot join.
    node.wait_until_up()
    node.run("systemctl mask tenured; sync")
    signal(node, "STOP", "tenured")
    frozen = fence(node, fencer)
    fenced = time.time()
    wait_for("the next boot", node.answers)
    wait_for("its wait", lambda: "waiting" in node.run("journalctl -b -u tenure-node"))
    expect_text("corosync.service", node.run("systemctl list-jobs"))
    fencer.run(f"tenure fence {node.name} --certain --no-order")
    expect(cluster.writes[-1].after < fenced, "the manager started without the node lease")
    node.run("systemctl unmask tenured; systemctl start tenured")
    await_write(cluster)

    began = time.time()
    node.start("systemctl poweroff")
    wait_for("the power to go", lambda: node.process.poll() is not None)
    shut_down = time.time() - began
    expect(not node.monitor.times_of("WATCHDOG", began), "it was reset as it shut down")
    expect_text("has left", fencer.attempt(f"tenure fence {node.name} --certain").output)
    fencer.expect_no_reset()
    return (f"fenced in {obeyed:.1f} s, and in {frozen:.1f} s with a frozen daemon; "
            f"shut down in {shut_down:.1f} s")


@open_bug("the manager's start was dropped")
def node_killed_as_it_waits(cluster: Cluster) -> str:
    (node,) = cluster.boot(I6300ESB)
    node.run(f"cp {cluster.share('manager', MANAGER)} /etc/systemd/system/corosync.service\n"
             "systemctl mask --now tenured; systemctl enable tenure-node\n"
             "systemctl start --no-block corosync")
    wait_for("its wait", lambda: "waiting" in node.run("journalctl -b -u tenure-node"))
    node.run("systemctl kill --signal=KILL tenure-node; systemctl unmask tenured")
    node.join()
    wait_for("its lease", lambda: node.attempt("systemctl is-active tenure-node").status == 0)
    expect("corosync" in node.run("systemctl list-jobs; systemctl list-units --state=active"),
           "the manager's start was dropped")
    return "the manager started"


STORIES = [life_of_a_node, node_killed_as_it_waits]
