"""A holder ends on a host that has lost only the image's array. Its lease moves with no reset."""

import time

from qemu.cluster import expect, expect_text
from qemu.guest import wait_for
from san.paths import is_healthy
from san.rig import ISCSI, NVME, San, Transport

LOSE_ARRAY_0 = """
nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }
     add rule ip cut in ip daddr { 10.0.1.1, 10.0.2.1 } drop'
"""
# By default a write waits ten minutes for its controller, and the lease with it.
FAIL_SOONER = "for controller in /sys/class/nvme/*; do echo 10 > $controller/fast_io_fail_tmo; done"


def cut_off_holder(san: San, transport: Transport) -> str:
    alpha, _ = san.boot(transport)
    if transport == NVME:
        alpha.run(FAIL_SOONER)
    alpha, beta = san.start_contest()

    san.array.run(LOSE_ARRAY_0)
    cut = time.time()
    time.sleep(1)
    alpha.run("systemctl kill --signal=KILL writer")
    taken = wait_for("the takeover", lambda: san.writes_of(beta), 300)[0]
    expect_text("unreachable", alpha.status()["disks"][0]["state"])

    san.array.run("nft delete table ip cut")
    san.wait_for_paths(alpha)
    wait_for("alpha's health", lambda: is_healthy(alpha))
    wait_for("alpha's own drain check",
             lambda: 'tenure_leases{state="draining"} 0' in alpha.run("tenure metrics"), 120)
    san.expect_no_interleaving()
    expect(san.writes[-1].host == beta.name, "the old holder wrote last")
    for host in san.hosts:
        host.expect_no_reset()
    return f"the rival wrote {taken.after - cut:.1f} s after the cut"


def cut_off_holder_on_iscsi(san: San) -> str:
    return cut_off_holder(san, ISCSI)


def cut_off_holder_on_nvme(san: San) -> str:
    return cut_off_holder(san, NVME)


STORIES = [cut_off_holder_on_iscsi, cut_off_holder_on_nvme]
