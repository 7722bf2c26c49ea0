"""Guests on devices that are read-only on every host that lacks their leases."""

import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from comeback_stories import await_comeback, await_definition, kill
from datacentre import datacentre
from hypervisors import MAP, guest, lease
from images import boot_sector
from lab import wait_until
from loop_devices import loop_device
from steps import migrating, migration
from test_protected_devices import await_helpers, can_write, is_flagged


class Lun:
    """Each host has a loop device of its own for it, and no daemon is told of another's."""

    def __init__(self, stack, folder, hosts, name, kind, base=None):
        self.path = f"/dev/guests/{name}"
        self.name = name
        self.kind = kind
        (raw := folder / f"{name}.raw").write_bytes(boot_sector(folder))
        os.truncate(raw, 4 << 20)
        make = (["create", "-qu", "-f", kind, "-F", base.kind, "-b", base.path] if base
                else ["convert", "-O", kind, raw])
        subprocess.run(["qemu-img", *make, file := folder / name, *["4M"][:bool(base)]], check=True)
        os.truncate(file, 64 << 20)
        self.nodes = {host: stack.enter_context(loop_device(file)) for host in hosts}
        for host, node in self.nodes.items():
            number = os.stat(node).st_rdev
            host.shell(f"mknod -m 666 {node} b {os.major(number)} {os.minor(number)}\n"
                       f"mkdir -p /dev/guests; ln -s {node} {self.path}")

    def disk(self, target="vda", extra=""):
        return (f"<disk type='block'><driver name='qemu' type='{self.kind}' cache='none'/>"
                f"<source dev='{self.path}'/><target dev='{target}'/>{extra}</disk>")

    def writable_on(self):
        return [host for host, node in self.nodes.items() if not is_flagged(node)]

    def await_writable_on(self, *hosts):
        wait_until(lambda: self.writable_on() == list(hosts), "the flags")

    def await_only_writer(self, host):
        counts = Path("/sys/block", Path(self.nodes[host]).name, "stat")

        def writes():
            return int(counts.read_text().split()[4])

        before = writes()
        wait_until(lambda: writes() >= before + 10, f"{host.name} to write")
        self.await_writable_on(host)
        assert host.state("vm") == "running"


@pytest.fixture(params=["raw", "qcow2"])
def kind(request):
    return request.param


@pytest.fixture
def site(bin_dir, kind, monkeypatch):
    with contextlib.ExitStack() as luns:
        folder = Path(luns.enter_context(tempfile.TemporaryDirectory(prefix="tenure-")))
        (settings := folder / "tenure.toml").touch()
        monkeypatch.setenv("TENURE_LAB_CONFIG", str(settings))
        with datacentre(bin_dir, False, True) as site:
            site.lun = Lun(luns, folder, site.hosts, "vm", kind)
            site.overlay = Lun(luns, folder, site.hosts, "overlay", "qcow2", base=site.lun)
            site.extra = Lun(luns, folder, site.hosts, "extra", "raw")
            site.vm = guest("vm", site.lun.disk(), lease("vm"))
            every = site.lun, site.overlay, site.extra
            luns.callback(await_helpers, site.lab.out.parent)
            for host in site.hosts:
                listed = f"protected_devices = {json.dumps([lun.nodes[host] for lun in every])}\n"
                settings.write_text(listed)
                wait_until(lambda: host.tenure("restart").returncode == 0, "the reload")
                names = "".join(f'"{lun.path}" = "{lun.name}"\n' for lun in every)
                host.file("/etc/tenure/tenure.toml").write_text(
                    f"{listed}{MAP}[image_names]\n{names}")
            settings.write_text("")
            for lun in every:
                lun.await_writable_on()
            yield site


def start(site, host, xml=None):
    host.virsh("create", xml=xml or site.vm)
    site.lun.await_only_writer(host)


def test_a_guest_starts_pauses_is_saved_and_stops(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    assert "held by host" in beta.refusal("create", xml=site.vm)
    for away, back in ("suspend", "resume"), ("managedsave", "start"):
        alpha.virsh(away, "vm")
        alpha.virsh(back, "vm")
        site.lun.await_only_writer(alpha)
    alpha.virsh("destroy", "vm")
    site.lun.await_writable_on()
    start(site, beta)


@pytest.mark.parametrize("how", ["live", "paused"])
def test_it_migrates_there_and_back(site, how):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    for source, destination in (alpha, beta), (beta, alpha):
        if how == "paused":
            source.virsh("suspend", "vm")
        source.virsh(*migration(destination))
        if how == "paused":
            destination.virsh("resume", "vm")
        site.lun.await_only_writer(destination)


def test_its_destination_cannot_write_before_the_switch(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    with migrating(alpha, beta):
        assert not can_write(site.lun.nodes[beta])
    site.lun.await_only_writer(beta)


def test_nor_after_a_migration_that_failed_as_its_qemu_started(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    beta.add_hook("refuse", '[ "$2" != started ] || exit 1')
    beta.hook.unlink()  # As if Tenure's own had crashed.
    assert alpha.attempt(*migration(beta)).returncode != 0
    site.lun.await_only_writer(alpha)


def test_it_takes_a_snapshot_moves_on_that_and_commits_it(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    if site.lun.kind == "qcow2":
        alpha.virsh("snapshot-create-as", "vm", "inside")
        alpha.virsh("snapshot-revert", "vm", "inside")
        alpha.virsh("snapshot-delete", "vm", "inside")
    alpha.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--reuse-external",
                "--diskspec", f"vda,stype=block,file={site.overlay.path}")
    site.overlay.await_only_writer(alpha)
    alpha.virsh(*migration(beta))
    site.overlay.await_only_writer(beta)
    beta.virsh("blockcommit", "vm", "vda", "--active", "--pivot")
    site.lun.await_only_writer(beta)


@pytest.mark.parametrize("kind", ["raw"])
def test_a_disk_is_writable_only_for_a_guest_that_may_write_it(site):
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    alpha.virsh("attach-device", "vm", xml=site.extra.disk("vdb", "<shareable/>"))
    for host, use in (beta, "<shareable/>"), (gamma, "<readonly/>"):
        host.virsh("create", xml=guest(host.name, site.extra.disk(extra=use)))
    site.extra.await_writable_on(alpha, beta)
    beta.virsh("destroy", "beta")
    site.extra.await_writable_on(alpha)


def test_it_comes_back_after_its_hosts_death(site):
    alpha = site.hosts[0]
    start(site, alpha)
    await_definition(alpha, "ready")
    kill(site, alpha)
    del site.lun.nodes[alpha]  # A real host would have booted again.
    site.lun.await_only_writer(await_comeback(site))


@pytest.mark.parametrize("kind", ["raw"])
def test_the_doctor_names_a_device_that_is_left_out(site):
    alpha = site.hosts[0]
    start(site, alpha)

    def findings():
        return alpha.tenure("doctor", "--config", "/etc/tenure/tenure.toml").stdout

    assert "can be written without" not in findings()
    alpha.shell("sed -i /^protected_devices/d /etc/tenure/tenure.toml")
    assert f'"{site.lun.path}" is a guest\'s, and can be written without' in findings()
