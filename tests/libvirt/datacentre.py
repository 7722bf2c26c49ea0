"""Three hosts with stock libvirt and QEMU. Run the stories through scripts/test-libvirt."""

import contextlib
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest
from hypervisors import Hypervisor, disk, guest, lease
from images import Image
from lab import LiveCluster
from luns import Lun
from steps import automatic_lease


def pytest_xdist_setupnodes(specs):
    """Each story's images have the same names and inode numbers, so a daemon would take another
    story's QEMU for a writer of its own image. The shell stays, to reap orphans."""
    for spec in specs:
        spec.python = ("unshare --pid --fork --kill-child --mount-proc "
                       "bash -c 'python3 \"$@\"; exit' -")


@contextlib.contextmanager
def datacentre(bin_dir, automatic, defines, locking=True):
    # pytest's own folders are too long for socket paths.
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tenure-")))
        images = [stack.enter_context(Image(folder, name)) for name in ("boot", "data", "other")]
        lab = stack.enter_context(LiveCluster(bin_dir, folder, hosts=3, timers="fast"))
        hosts = [Hypervisor(lab, n, folder, bin_dir, images, automatic, defines, locking)
                 for n in range(3)]
        for host in hosts:
            host.boot()
        for host in hosts:
            host.await_libvirtd()

        def lun(name, **options):
            return stack.enter_context(Lun(folder, hosts, name, **options))

        vm_lease = automatic_lease(images[0].path) if automatic else "guests/vm"
        yield SimpleNamespace(lab=lab, hosts=hosts, boot=images[0], data=images[1], other=images[2],
                              vm=guest("vm", disk(images[0]), "" if automatic else lease("vm")),
                              vm_lease=vm_lease, lun=lun)
        for host in hosts:
            print(host.log())


@pytest.fixture(params=["transient", "defined"])
def defines(request):
    return request.param == "defined"


@pytest.fixture(params=["explicit", "automatic"])
def automatic(request):
    return request.param == "automatic"


@pytest.fixture
def site(bin_dir, defines):
    """Hosts whose guests need a <lease>."""
    with datacentre(bin_dir, False, defines) as site:
        yield site


@pytest.fixture
def automatic_site(bin_dir, defines):
    with datacentre(bin_dir, True, defines) as site:
        yield site


@pytest.fixture
def either_site(bin_dir, automatic, defines):
    with datacentre(bin_dir, automatic, defines) as site:
        yield site


@pytest.fixture
def defined_site(bin_dir, automatic):
    with datacentre(bin_dir, automatic, defines=True) as site:
        yield site


@pytest.fixture
def unlocked_site(bin_dir, automatic):
    """Its hosts have not turned on the lock manager."""
    with datacentre(bin_dir, automatic, defines=True, locking=False) as site:
        yield site
