"""Loop devices that a test makes, as the hosts' LUNs."""

import contextlib
import fcntl
import subprocess


def without_old_flag(device):
    """A daemon that was killed in a release leaves its device read-only, even past a detach."""
    subprocess.run(["blockdev", "--setrw", device], check=True)
    return device


def attach_loop(file, *options):
    """One at a time: a losetup that loses the race for a device keeps it open for writing for a
    while, and passes for its writer."""
    with open("/dev/loop-control") as control:
        fcntl.flock(control, fcntl.LOCK_EX)
        device = subprocess.check_output(["losetup", "--find", "--show", *options, file], text=True)
    return without_old_flag(device.strip())


@contextlib.contextmanager
def loop_device(file, *options):
    device = attach_loop(file, *options)
    try:
        yield device
    finally:
        # The flag would outlast the detach, and be in the next test's way.
        subprocess.run(["blockdev", "--setrw", device], check=True)
        subprocess.run(["losetup", "--detach", device], check=True)
