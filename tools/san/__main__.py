"""Runs the installed package on a SAN of three QEMU guests: an array and two hosts. It needs
root."""

import argparse
import sys

from qemu.suite import run_suite
from san import (accidents, closed_sockets, crashes, cut_off_holder, guests_images, hidden_outages,
                 hidden_writers, main_job, migrations, open_images, orphans, outliving_writes,
                 paths, protected_devices, queues, resent_writes, wrong_luns)
from san.rig import San, image_for

STORIES = [
    *main_job.STORIES,
    *paths.STORIES,
    *hidden_outages.STORIES,
    *resent_writes.STORIES,
    *accidents.STORIES,
    *queues.STORIES,
    *wrong_luns.STORIES,
    *crashes.STORIES,
    *outliving_writes.STORIES,
    *hidden_writers.STORIES,
    *open_images.STORIES,
    *closed_sockets.STORIES,
    *orphans.STORIES,
    *cut_off_holder.STORIES,
    *guests_images.STORIES,
    *migrations.STORIES,
    *protected_devices.STORIES,
]

if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="scripts/test-san", description=__doc__)
    sys.exit(run_suite(parser, STORIES, San, image_for))
