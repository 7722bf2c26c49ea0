"""A connection breaks under a holder, so Linux may have sent one of its writes twice."""

import time

from qemu.cluster import Host, expect
from qemu.guest import wait_for
from san.paths import is_healthy
from san.rig import IMAGE, ISCSI, LINKS, NVME, San, Transport

DRAIN = 20
HOLD = f"""
rm -f /run/holds /run/enough
tenure run vm --image-disk 0 -- sh -c 'touch /run/holds
  until [ -e /run/enough ]; do sleep 0.2; done
  dd if=/dev/zero of={IMAGE} count=1 conv=notrunc oflag=direct,dsync'
"""


def time_to_let_go(san: San, host: Host, fault: str) -> float:
    """The array runs that script while a command has the lease. The command then succeeds."""
    host.start(HOLD)
    wait_for("the holder", lambda: host.attempt("rm /run/holds").status == 0)
    san.array.run(fault)
    began = time.monotonic()
    host.run("touch /run/enough; tenure run vm --image-disk 0 --wait 120 -- true")
    took = time.monotonic() - began
    san.wait_for_paths(host)
    wait_for("the disks to recover", lambda: is_healthy(host))
    return took


def release_after_a_break(san: San, transport: Transport, port: int) -> str:
    """The image is on NFS, so it has a connection that none of Tenure's disks use."""
    [host] = san.boot(transport, nfs=True, hosts=1, formatting=f"--drain {DRAIN}")
    host.join()
    calm = time_to_let_go(san, host, "true")
    expect(calm < DRAIN, f"a release took {calm:.1f} s, with no break")
    one_path = f"src 10.0.{LINKS[host.name][0]}.1 sport = :{port}"
    times = [time_to_let_go(san, host, f"ss --kill {connection}; sleep 1")
             for connection in ("sport = :2049", one_path)]
    expect(min(times) >= DRAIN, f"releases took only {times} s after a break")
    host.expect_no_reset()
    return f"a release took {calm:.1f} s, and {times[0]:.1f} and {times[1]:.1f} s after a break"


def release_after_a_break_on_iscsi(san: San) -> str:
    return release_after_a_break(san, ISCSI, 3260)


def release_after_a_break_on_nvme(san: San) -> str:
    return release_after_a_break(san, NVME, 4420)


STORIES = [release_after_a_break_on_iscsi, release_after_a_break_on_nvme]
