"""An upgrade under a full host's guests, none of which may have to wait as it ends.

A holder waits for the devices that other tests write to meanwhile, and can need a sync of the host.
"""

import os
import signal

from small_cluster import PATIENCE, eventually, running
from test_restart import holders, install, installed, resumptions  # noqa: F401


def test_an_upgrade_under_150_guests_keeps_every_lease(cluster, installed):  # noqa: F811
    host, other = installed
    guests = [host.hold(f"vm-{number}") for number in range(150)]
    before = holders(host, 150)
    install(host, cluster.bin_dir / "tenured")
    assert os.readlink(f"/proc/{host.daemon.pid}/exe").endswith("(deleted)")

    done = host.tenure("restart")
    assert done.returncode == 0, done.stderr
    assert os.readlink(f"/proc/{host.daemon.pid}/exe") == str(host.program)
    assert holders(other) == before
    assert host.tenure("leave").returncode != 0

    host.daemon.send_signal(signal.SIGUSR2)
    eventually(lambda: resumptions(host) == 2)
    assert all(running(guest.command) for guest in guests)
    for guest in guests:
        assert guest.communicate(timeout=PATIENCE) == ("", "")
    assert holders(other) == {}
