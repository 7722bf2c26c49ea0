"""Hosts that see one LUN, each by nodes of its own. Only their made-up sysfs has the devices."""

import os
import stat
import tempfile
from pathlib import Path

import pytest
from libvirtd_files import Libvirtd, disk, lease
from small_cluster import Host, eventually

NO_DRIVER = 240  # Linux keeps this major number for local use.
ARRAY = 1  # The lock disk that is on the LUN's array.


class LunHost(Host):
    """`lun`, `other_path` and `link` are the whole LUN, `parts` its partitions, `volume` a logical
    volume on the first, and `nameless` a drive with no identity."""

    def __init__(self, cluster, name, dev, library_path, settings=""):
        super().__init__(cluster, name)
        self.libvirtd = Libvirtd(self, library_path)
        self.dev = dev / name
        self.dev.mkdir()
        self._sys = self.libvirtd.root / "sys"
        self._minor = 16 * len(list(dev.iterdir()))
        self.lun, self.other_path = (self._add_path(each) for each in ("sda", "sdb"))
        self.parts = [self._add(f"sda/sda{n}", {"partition": n, "size": 2048}) for n in (1, 2)]
        self.volume = self._add("dm-0", {"dm/uuid": "LVM-vm17"})
        self._link("block/dm-0/slaves/sda1", "block/sda/sda1")
        self.nameless = self._add("vdb", {"size": 4096})
        self.nameless_part = self._add("vdb/vdb1", {"partition": 1, "size": 2048})
        self.link = str(self.dev / "link")
        os.symlink(self.lun, self.link)
        self.configure(settings.format(dev=self.dev))

    def configure(self, settings):
        self.libvirtd.configure_tenure(f"disks = {self.cluster.disks}\n{settings}")

    def start_daemon(self, *options):
        root = self.libvirtd.root
        return super().start_daemon("--config", root / "etc/tenure/tenure.toml", *options,
                                    under=["env", f"TENURE_LIBVIRT_ROOT={root}"])

    def launch(self, name, path, extra=""):
        device = disk(path, "<driver type='raw' cache='none'/>" + extra)
        return self.libvirtd.launch(name, device, lease(name).replace("-0", f"-{ARRAY}"))

    def attempt(self, *words):
        """The exit status of a `tenure run` that has those options."""
        done = self.tenure("run", *words, "--", "true")
        print(done.stderr, end="")  # pytest shows it if the test fails.
        assert "has not answered" not in done.stderr
        return done.returncode

    def _put(self, path, text):
        (self._sys / path).parent.mkdir(parents=True, exist_ok=True)
        (self._sys / path).write_text(f"{text}\n")

    def _link(self, path, target):
        (self._sys / path).parent.mkdir(parents=True, exist_ok=True)
        (self._sys / path).symlink_to(self._sys / target)

    def _add(self, folder, files):
        for name, text in files.items():
            self._put(f"block/{folder}/{name}", text)
        self._minor += 1
        self._link(f"dev/block/{NO_DRIVER}:{self._minor}", f"block/{folder}")
        node = self.dev / Path(folder).name
        os.mknod(node, stat.S_IFBLK | 0o600, os.makedev(NO_DRIVER, self._minor))
        return str(node)

    def _add_path(self, name):
        """An array is known by any of its names, and this one's target has the lock disk's."""
        session = f"session-{name}"
        self._put(f"{session}/iscsi_session/{session}/targetname",
                  self.cluster.disks[ARRAY].partition("socket=")[2])
        self._put(f"{session}/target/0:0:0:1/wwid", "naa.17")
        self._put(f"{session}/target/0:0:0:1/state", "running")
        self._link(f"block/{name}/device", f"{session}/target/0:0:0:1")
        return self._add(name, {})


@pytest.fixture
def join_lun_hosts(cluster, library_path):
    """`settings` may have {dev} for the folder of each host's nodes."""
    def join(settings="", *options, timers=()):
        cluster.format(*timers)
        hosts = [LunHost(cluster, name, Path(dev), library_path, settings)
                 for name in ("alpha", "beta")]
        for host in hosts:
            host.start_daemon(*options)
        for host in hosts:
            eventually(lambda: host.event("voting"))
        return hosts

    with tempfile.TemporaryDirectory(dir="/dev/shm") as dev:
        os.chmod(dev, 0o755)
        yield join


@pytest.fixture
def lun_hosts(join_lun_hosts):
    return join_lun_hosts()
