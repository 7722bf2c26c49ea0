"""Deals tests to xdist's workers one at a time, and the longest first.

By default each gets a run of neighbours. Long tests are neighbours, so most workers then sit idle.
"""

import itertools

from xdist.scheduler import LoadScheduling

# A worker starts a test only once it knows the next.
QUEUE = 2
# These take over a minute, the longest first.
LONG = ["an_autostart_outlasts",
        "its_targets[hot-fifo", "test_overload.py",
        "while_both_daemons_crash", "test_chaos_with", "in_the_lab[chaos", "pauses_for_90_s",
        "joins_no_revision_that_starts_below", "test_released_disks.py", "whose_disk_missed_it",
        "not_taken_for_lost[2]", "a_yes_that_follows", "told_to_leave_goes_down",
        "test_crossed_faults_cost", "though_every_claim_ripens",
        "test_relays.py"]


class OneAtATime(LoadScheduling):
    def _send_tests(self, node, num):
        super()._send_tests(node, min(num, QUEUE - len(self.node2pending[node])))


def pytest_xdist_make_scheduler(config, log):
    return OneAtATime(config, log)


def pytest_collection_modifyitems(items):
    """A short test follows each long one, since the same worker gets both."""
    long = dict.fromkeys(item for name in LONG for item in items if name in item.nodeid)
    short = [item for item in items if item not in long]
    items[:] = [item for pair in itertools.zip_longest(long, short) for item in pair if item]
