"""Loop devices that a test makes, as the hosts' LUNs."""

import contextlib
import subprocess


@contextlib.contextmanager
def loop_device(file, *options):
    device = subprocess.check_output(["losetup", "--find", "--show", *options, file],
                                     text=True).strip()
    try:
        yield device
    finally:
        # The flag would outlast the detach, and be in the next test's way.
        subprocess.run(["blockdev", "--setrw", device], check=True)
        subprocess.run(["losetup", "--detach", device], check=True)
