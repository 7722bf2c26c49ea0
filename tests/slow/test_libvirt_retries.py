"""Migrations that are tried again and again."""

import os
import time

from small_cluster import PATIENCE, RawClient
from test_libvirt_handovers import image_array_stalled
from test_libvirt_library import HOLD, OFFER_ALL

LIST = 0


def test_a_guest_that_resumed_with_no_drain_is_not_kept_from_offering_for_ever(cluster, hosts):
    guest, client = cluster.start("sleep", "600"), RawClient(hosts[0].socket)
    client.socket.settimeout(4 * PATIENCE)

    def ask(action, wait=0):
        leases = [["vm", [0]]] if action == HOLD else []
        client.send("for process", 1, os.getpid(), guest.pid, action, leases, wait * 10**6)
        return client.receive()[2]

    assert ask(HOLD, PATIENCE) is None
    [[_, first, *_]] = ask(LIST)
    with image_array_stalled(cluster):
        assert ask(OFFER_ALL) is None and ask(HOLD, 1) is None
    assert ask(OFFER_ALL) is None
    time.sleep(30)  # The next destination gives up, just too soon.
    assert ask(HOLD, 60) is None
    [[_, second, *_]] = ask(LIST)
    assert second > first
