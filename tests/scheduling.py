"""Deals tests to xdist's workers one at a time.

By default each gets a run of neighbours. Long tests are neighbours, so most workers then sit idle.
"""

from xdist.scheduler import LoadScheduling

# A worker starts a test only once it knows the next.
QUEUE = 2


class OneAtATime(LoadScheduling):
    def _send_tests(self, node, num):
        super()._send_tests(node, min(num, QUEUE - len(self.node2pending[node])))


def pytest_xdist_make_scheduler(config, log):
    return OneAtATime(config, log)
