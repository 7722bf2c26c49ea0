"""A LUN that QEMU reaches by itself."""

import contextlib
import os
import shutil
import socket
import subprocess

import pytest
from hypervisors import guest, lease
from lab import wait_until
from steps import REFUSED, with_automatic_leases


@contextlib.contextmanager
def iscsi_target(file):
    """On the loopback device of the suite's own network namespace."""
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    name = "iqn.2027-01.example:images"
    environment = {**os.environ, "TGT_IPC_SOCKET": str(file.with_name("tgt"))}
    target = subprocess.Popen(["tgtd", "--foreground", "--iscsi", f"portal=127.0.0.1:{port}"],
                              env=environment, stderr=subprocess.DEVNULL)

    def admin(*words):
        return subprocess.run(["tgtadm", "--lld", "iscsi", "--tid", "1", *words],
                              env=environment, capture_output=True).returncode == 0
    try:
        wait_until(lambda: admin("--mode", "target", "--op", "new", "-T", name), "tgtd")
        assert admin("--mode", "logicalunit", "--op", "new", "--lun", "1", "-b", file)
        assert admin("--mode", "target", "--op", "bind", "-I", "ALL")
        yield port, name
    finally:
        target.kill()
        target.wait()


@pytest.mark.skipif(not shutil.which("tgtd"), reason="needs tgt, qemu-block-extra and "
                    "libvirt-daemon-driver-storage-iscsi-direct")
@with_automatic_leases
def test_a_volume_of_an_iscsi_direct_pool_does_not_run_twice(defined_site):
    alpha, beta, _ = defined_site.hosts
    volume = ("<disk type='volume'><driver name='qemu' type='raw' cache='none'/>"
              "<source pool='san' volume='unit:0:0:1'/><target dev='vda'/></disk>")
    with iscsi_target(defined_site.boot.file) as (port, name):
        for host in alpha, beta:
            host.virsh("pool-create", xml=f"""
                <pool type='iscsi-direct'><name>san</name><source>
                  <host name='127.0.0.1' port='{port}'/><device path='{name}'/>
                  <initiator><iqn name='iqn.2027-01.example:{host.name}'/></initiator>
                </source></pool>""")
        assert "has no <lease>" in alpha.refusal("create", xml=guest("vm", volume))
        alpha.virsh("create", xml=guest("vm", volume, lease("vm")))
        assert REFUSED in beta.refusal("create", xml=guest("twin", volume, lease("twin")))
        alpha.virsh("destroy", "vm")
