"""Starts a test again if the machine was paused during it, as a virtual one is for a snapshot.

That is a fault that the test did not plan, so that run counts neither as passed nor as failed.
"""

import time
import warnings

from _pytest.runner import runtestprotocol

SHORTEST_PAUSE = 1
# A machine crawls for some seconds after a pause, until it has its memory back.
RECOVERY = 10


def time_not_running():
    """Only its changes mean anything: the monotonic clock leaves out a pause."""
    return time.time() - time.monotonic()


def pytest_runtest_protocol(item, nextitem):
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    before = time_not_running()
    reports = runtestprotocol(item, log=False, nextitem=nextitem)
    if (pause := time_not_running() - before) >= SHORTEST_PAUSE:
        outcome = "\n".join(report.longreprtext for report in reports if report.failed)
        warnings.warn(f"the machine was paused for {pause:.0f} s, or its clock was set, so the "
                      f"test ran again. The first run said: {outcome or 'no failure'}")
        time.sleep(RECOVERY)
        reports = runtestprotocol(item, log=False, nextitem=nextitem)
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True
