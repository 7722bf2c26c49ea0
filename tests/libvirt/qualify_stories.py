"""`tenure libvirt qualify` on a host with a libvirtd of its own, and what comes of its result."""

import contextlib
import json
import os
import signal
from pathlib import Path

import pytest
from comeback_stories import await_definition, hosts_running, lost
from hypervisors import RECORDS, guest, own_lease
from lab import wait_until
from steps import migration, start, turns, with_automatic_leases

pytestmark = with_automatic_leases
LIBEXEC = Path("/tenure/build/libexec/tenure")


def qualify(host):
    running = host.spawn_tenure("libvirt", "qualify", "--json")
    report = json.loads(running.stdout.read())
    assert running.wait() == (0 if report["qualified"] else 1)
    return report


def outcomes(report):
    return {each["name"]: each["outcome"] for each in report["trials"]
            if each["outcome"] != "guarded"}


def replace(host, file, old, new):
    """Only that host sees the change."""
    changed = host.file(f"/var/cache/{file.name}")
    assert old in file.read_bytes()
    changed.write_bytes(file.read_bytes().replace(old, new))
    changed.chmod(0o755)
    # Its trials do not see its /var/cache, but they keep this mount.
    host.shell(f"mount --bind /var/cache/{file.name} {file}")


def trial_processes():
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(process / "ns/net") != os.readlink("/proc/self/ns/net"):
                found.append((process / "comm").read_text().strip())
    return found


def test_a_build_qualifies_and_the_hosts_own_guest_notices_nothing(defined_site):
    site, alpha = defined_site, defined_site.hosts[0]
    start(site, alpha)
    pids = alpha.file("/run/libvirtd.pid").read_text(), alpha.qemu_pid("vm")
    leases = json.loads(alpha.tenure("status", "--json").stdout)["leases"]
    report = qualify(alpha)
    assert (outcomes(report), report["refused"], report["qualified"]) == ({}, [], True)
    assert len(report["trials"]) > 15 and alpha.file(report["record"]).exists()
    assert pids == (alpha.file("/run/libvirtd.pid").read_text(), alpha.qemu_pid("vm"))
    assert alpha.virsh("list", "--all", "--name").split() == ["vm"]
    assert json.loads(alpha.tenure("status", "--json").stdout)["leases"] == leases
    site.boot.await_writes(alpha)
    assert trial_processes() == []


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL], ids=["int", "kill"])
def test_an_interruption_leaves_nothing(defined_site, how):
    alpha = defined_site.hosts[0]
    alpha.shell(f"rm -rf {RECORDS}")
    running = alpha.spawn_tenure("libvirt", "qualify")
    wait_until(lambda: "qemu-system-x86" in trial_processes(), "the trials' QEMU")
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cmdline").read_bytes().endswith(b"\0text\0"):
                os.kill(int(process.name), how)
    assert running.wait() != 0
    wait_until(lambda: trial_processes() == [], "the trials to end")
    assert not alpha.file(str(RECORDS)).exists() and not alpha.file("/run/shared").exists()


@pytest.mark.parametrize("old, new, trial", [
    (b"virAccessManagerGetDefault", b"xirAccessManagerGetDefault", "refusals by name"),
    (b"virDomainMigratePrepare3Params", b"xirDomainMigratePrepare3Params", "migrations"),
    (b"LD_PRELOAD=", b"XD_PRELOAD=", "its programs' writes"),
    (b"\0open64\0", b"\0open65\0", "its programs' writes"),
    (b"__open64_2", b"__open65_2", "functions"),
    (b"virUUIDFormat", b"virUUIDFormaX", "functions")],
    ids=["by name", "arrivals", "programs", "opens", "unknown open", "lost function"])
def test_a_build_whose_guard_is_broken_fails_and_starts_no_guest(defined_site, old, new, trial):
    site, alpha = defined_site, defined_site.hosts[0]
    preload = LIBEXEC / "tenure-libvirt-preload.so"
    replace(alpha, preload, old, new)
    report = qualify(alpha)
    assert not report["qualified"] and outcomes(report)[trial] == "breached"
    alpha.shell(f"umount {preload}")
    alpha.crash_libvirtd()
    assert "failed to qualify" in (refusal := alpha.refusal("create", xml=site.vm))
    assert trial in refusal and site.boot.writers() == []


def test_a_call_or_a_path_that_no_guard_knows_is_refused_by_name(defined_site):
    site, alpha = defined_site, defined_site.hosts[0]
    replace(alpha, LIBEXEC / "qualify/known.txt", b"virDomainReset ", b"")
    replace(alpha, LIBEXEC / "qualify/names.py", b"    known += ",
            b"    known.remove('//log/@file')\n    known += ")
    assert qualify(alpha)["refused"] == ["//log/@file", "virDomainReset"]
    alpha.crash_libvirtd()
    start(site, alpha)
    assert "Tenure: virDomainReset is not guarded" in alpha.refusal("reset", "vm")
    logs = guest("other", "<serial type='null'><log file='/var/log/other'/></serial>")
    assert "//log/@file" in alpha.refusal("create", xml=logs)
    alpha.virsh("reboot", "vm")


def test_a_guest_that_cannot_be_restored_is_not_saved(defined_site):
    """The lock driver is made to miss the file, as it did under libvirt 12.9."""
    site, alpha = defined_site, defined_site.hosts[0]
    driver = (LIBEXEC / "../../lib/libvirt/libsanlock_client.so.1").resolve()
    replace(alpha, driver, b"<uuid>", b"<uuix>")
    report = qualify(alpha)
    assert report["qualified"] and outcomes(report) == {"saves and restores": "unproven"}
    alpha.crash_libvirtd()
    start(site, alpha)
    assert "virDomainManagedSave is not guarded" in alpha.refusal("managedsave", "vm")
    site.boot.await_writes(alpha)


def test_a_host_that_can_start_no_guest_says_so_and_takes_none(defined_site):
    site, (alpha, beta, gamma) = defined_site, defined_site.hosts
    record = beta.file(qualify(beta)["record"])
    passed = record.read_text()
    record.write_text(passed.replace("qualified", "untried"))
    beta.crash_libvirtd()
    # As the exporter does, it may use the daemon's socket, and may not read libvirt's settings.
    beta.shell("chown 1 /etc/libvirt/qemu.conf; chmod 600 /etc/libvirt/qemu.conf;"
               "setpriv --bounding-set -all /tenure/build/bin/tenure metrics --socket "
               "/run/tenure/tenured.sock | grep -x 'tenure_libvirt_blocked 1'")

    start(site, alpha)
    await_definition(alpha, "ready")
    gamma.start_ha()
    ha = beta.start_ha()
    site.lab.do("kill_host", hosts=[alpha.number])
    wait_until(lambda: hosts_running("vm", [gamma]), "the guest to come back")
    site.boot.await_writes(gamma)
    await_definition(gamma, "ready")
    site.lab.do("kill_host", hosts=[gamma.number])
    wait_until(lambda: own_lease("vm") in lost(beta), "the verdict")
    turns(site.boot)
    assert "is not qualified" not in beta.log() and ha.poll() is None

    record.write_text(passed)
    beta.crash_libvirtd()
    site.boot.await_writes(beta)
    assert turns(site.boot) == ["alpha", "gamma", "beta"]


@pytest.mark.parametrize("way", ["migrate", "managedsave", "destroy"])
def test_a_guest_runs_on_under_a_build_that_is_not_qualified_and_can_leave(defined_site, way):
    site, (alpha, beta, _) = defined_site, defined_site.hosts
    start(site, alpha)
    qemu = alpha.qemu_pid("vm")
    record = alpha.file(qualify(alpha)["record"])
    record.write_text(record.read_text().replace("qualified", "untried"))
    alpha.crash_libvirtd()
    assert "qualif" in alpha.refusal("create", xml=guest("other"))
    alpha.virsh("domblkstat", "vm", "vda")
    site.boot.await_writes(alpha)
    assert alpha.qemu_pid("vm") == qemu
    assert "held by host" in beta.refusal("create", xml=site.vm)

    alpha.virsh(*(migration(beta) if way == "migrate" else [way, "vm"]))
    if way != "migrate":
        beta.virsh("create", xml=site.vm)
    site.boot.await_writes(beta)
    assert turns(site.boot) == ["alpha", "beta"]
