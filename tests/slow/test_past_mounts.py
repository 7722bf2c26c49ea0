"""It counts a device's opens, to which each grant by any other daemon on the machine adds."""

import ctypes
import os
import sys

from conftest import ROOT
from small_cluster import PATIENCE
from test_escapes import needs_cgroups
from test_users import needs_root

sys.path.append(str(ROOT / "tests/alone"))
from test_late_writes import turn  # noqa: E402, F401
from test_left_mounts import volume  # noqa: E402, F401
from test_others_mounts import mount  # noqa: E402
from test_page_cache import lun  # noqa: E402, F401

pytestmark = [needs_root, needs_cgroups]


def test_a_past_mounts_device_is_not_opened_for_each_lease(hosts, volume, python):  # noqa: F811
    count, opens_and_closes, event_size = 300, 0x30, 16
    program = python(hosts[0], f"""
        leases = [client.acquire(f"vm{{number}}") for number in range({count})]
        print("held")
        input()
        """)
    assert program.stdout.readline() == "held\n"
    mount(volume)
    assert hosts[0].gets("other")  # A release looks at the mounts.
    volume.unmount()
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), "rb", buffering=0) as events:
        assert libc.inotify_add_watch(
            events.fileno(), volume.device.encode(), opens_and_closes) > 0
        program.kill()
        assert all(hosts[1].gets(f"vm{number}", wait=PATIENCE) for number in (0, 99, count - 1))
        assert 0 < len(events.read(1 << 20)) // (2 * event_size) < count
