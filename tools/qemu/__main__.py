"""Runs the installed package in QEMU guests with emulated watchdogs. It needs root."""

import argparse
import sys

from qemu import (confined, crashes, devices, endurance, fencing, late_watchdogs, lvm, nodes,
                  nowayout, releases, service)
from qemu.cluster import Cluster, image_for
from qemu.suite import run_suite

STORIES = [*fencing.STORIES, *late_watchdogs.STORIES, *endurance.STORIES, *devices.STORIES,
           *service.STORIES, *crashes.STORIES, *nowayout.STORIES, *releases.STORIES,
           *confined.STORIES, *nodes.STORIES, *lvm.STORIES]

if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="scripts/test-qemu", description=__doc__)
    sys.exit(run_suite(parser, STORIES, Cluster, image_for))
