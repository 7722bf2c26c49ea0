"""A task that may have borrowed an ended process's memory holds up every daemon on the machine."""

import pytest
from small_cluster import WRONG_RELEASE_SHOWS
from test_late_writes import turn  # noqa: F401
from test_strangers import kill, stranger
from test_users import needs_root

pytestmark = needs_root

SPIN = """
import ctypes, os, time
if not (child := os.fork()):
    time.sleep(0.1)
    os._exit(0)
stale = open(f"/proc/{child}/status")
os.wait()
print()
fill, room = ctypes.CDLL(None).getrandom, ctypes.create_string_buffer(16 << 20)
while True:
    fill(room, len(room), 0)
"""


@pytest.mark.xfail(strict=False, reason="D14: a running task shows no stack")
def test_a_stranger_that_is_busy_in_the_kernel_holds_up_no_lease(
        cluster, hosts, turn):  # noqa: F811
    """It has a file of its own dead child open, and never reads it. It races the daemon's count
    of its time outside the kernel."""
    stranger(cluster, SPIN)
    kill(hosts[0].hold("vm"))
    assert hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS + 2)
