"""Under a build of libvirt that is not qualified, the preloaded library guesses nothing."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from libvirtd_files import Guard, lease
from preloaded_libvirtd import STAND_IN, PreloadedLibvirtd, build_library, preload_of
from test_libvirt_guests import findings, image, libvirtd  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401

# flake8: noqa: F811

# No release may change these. Every other function of libvirt's is private.
PUBLIC = re.compile(
    r"virConnect|virStorage(Pool|Vol)|virDomain(Attach|Backup|Block|Detach|ManagedSave|Revert|Save"
    r"|Set|Snapshot|Suspend|Undefine|Update)")
# In this libvirt each takes eight wide numbers, none of which is an address.
ARGUMENTS = [f"{n}000000000{n}L" for n in range(1, 9)]
SIGNATURE = ", ".join(f"long a{n}" for n in range(8))
CHECK = " && ".join(f"a{n} == {value}" for n, value in enumerate(ARGUMENTS))


@pytest.mark.parametrize("release", ["7000.0", "12001.0"])
def test_no_private_function_is_disturbed(libvirtd, release):
    preload = preload_of(libvirtd.host)
    symbols = subprocess.check_output(["nm", "-D", "--defined-only", preload], text=True)
    private = sorted({name for name in re.findall(r" (vir\w+)", symbols) if not PUBLIC.match(name)})
    assert "virStateInitialize" in private and "virDomainObjBeginJob" in private
    versions = libvirtd.root / "versions"
    versions.write_text("LIBVIRT_PRIVATE_7.0.0 { global: *; };")
    libvirt = build_library(
        libvirtd.root / f"libvirt.so.0.{release}",
        "".join(f"long {name}({SIGNATURE}) {{ return {CHECK} ? a7 : 0; }}" for name in private),
        f"-Wl,--version-script={versions}")
    calls = "".join(
        f'long {name}(); if ({name}({", ".join(ARGUMENTS)}) == {ARGUMENTS[7]}) puts("{name}");'
        for name in private)
    program = libvirtd.root / "libvirtd"
    subprocess.run(["gcc", "-xc", "-", "-xnone", libvirt, "-o", program], text=True, check=True,
                   input=f"#include <stdio.h>\nint main() {{ {calls} }}")
    undisturbed = subprocess.check_output(
        [program], env={**libvirtd.host.environment, "LD_PRELOAD": str(preload)}, text=True)
    assert undisturbed.split() == private


@pytest.mark.parametrize("release, locking, mounts", [
    ("9000.0", True, True), ("12001.0", True, False), ("12001.0", False, True)])
def test_no_pool_is_mounted_without_its_lease(libvirtd, release, locking, mounts):
    libvirtd.configure(locking)
    mount = libvirtd.root / "mount"
    mount.symlink_to("/bin/true")
    error = PreloadedLibvirtd(libvirtd, release).attempt(f"run('{mount}')")
    assert error is None if mounts else "libvirt 12.1.0 is not qualified" in error


def install(libvirtd, release):
    link = libvirtd.root / "usr/lib/x86_64-linux-gnu/libvirt.so.0"
    link.parent.mkdir(parents=True)
    link.symlink_to(build_library(libvirtd.root / f"libvirt.so.0.{release}", STAND_IN))
    libvirtd.install_hook()


def qualify(libvirtd, *options):
    """The trials need a real libvirt. In their place, this prints where their record would go."""
    trials = libvirtd.root / "libexec/tenure/qualify/main.py"
    trials.parent.mkdir(parents=True, exist_ok=True)
    trials.write_text('#!/bin/sh\necho "$4"\n')
    trials.chmod(0o755)
    (libvirtd.root / "bin").mkdir(exist_ok=True)
    tenure = shutil.copy(libvirtd.host.cluster.bin_dir / "tenure", libvirtd.root / "bin")
    return subprocess.run([tenure, "libvirt", "qualify", *options], capture_output=True, text=True)


def record(libvirtd, *lines):
    if os.geteuid() != 0:
        pytest.skip("only root can qualify")
    file = Path(qualify(libvirtd).stdout.strip())
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text("\n".join(["12.1.0", *lines, ""]))


def trouble(host):
    """What the doctor finds, if status and the metric agree with it."""
    [found] = findings(host) or [""]
    assert f"\ntenure_libvirt_blocked {int(bool(found))}\n" in host.tenure("metrics").stdout
    status = host.tenure("status").stdout
    assert found in status and ("see `tenure doctor`" in status) == bool(found)
    return found


def test_an_upgrade_shows_at_once_though_no_libvirtd_runs(libvirtd):
    host = libvirtd.host
    install(libvirtd, "12001.0")
    assert "libvirt 12.1.0 is not qualified" in trouble(host)
    record(libvirtd, "not guarded: wipes")
    assert "failed to qualify (not guarded: wipes)" in trouble(host)
    record(libvirtd, "qualified")
    assert trouble(host) == ""
    assert qualify(libvirtd, "--if-new").stdout == ""

    driver = libvirtd.root / "libvirt/connection-driver/libvirt_driver_qemu.so"
    driver.parent.mkdir(parents=True)
    driver.write_text("another build of the same release")
    assert "is not qualified" in trouble(host)
    assert qualify(libvirtd, "--if-new").stdout != ""
    libvirtd.configure(locking=False)
    assert trouble(host) == ""
    assert qualify(libvirtd, "--if-new").stdout == ""


def test_a_libvirtd_keeps_the_standing_that_it_started_with(libvirtd):
    install(libvirtd, "12001.0")
    mount = libvirtd.root / "mount"
    mount.symlink_to("/bin/true")
    early = PreloadedLibvirtd(libvirtd, "12001.0")
    record(libvirtd, "qualified")
    assert "is not qualified" in early.refusal(f"run('{mount}')")
    assert "is not qualified" in trouble(libvirtd.host)
    early.process.kill()
    early.process.wait()

    later = PreloadedLibvirtd(libvirtd, "12001.0")
    shutil.rmtree(libvirtd.root / "var/lib/tenure/libvirt")
    later.libvirt.unlink()
    later.do(f"run('{mount}')")
    assert trouble(libvirtd.host) == ""
    assert len(list(libvirtd.root.glob("run/libvirt/*.standing"))) == 1


def test_what_is_not_guarded_is_refused_by_name(libvirtd):
    install(libvirtd, "12001.0")
    record(libvirtd, "qualified", "remoteDispatchStoragePoolCreate", "//tape/@path")
    newer = PreloadedLibvirtd(libvirtd, "12001.0")
    assert "//tape/@path" in findings(libvirtd.host, "warning")[0]
    newer.do("c.virThreadJobSet(b'remoteDispatchStoragePoolCreate');"
             "assert not c.virAccessManagerGetDefault()")
    newer.do("c.virThreadJobSet(b'remoteDispatchStoragePool');"
             "assert c.virAccessManagerGetDefault()")
    mount = libvirtd.root / "mount"
    mount.symlink_to("/bin/true")
    assert "mounts are not guarded" in newer.refusal(f"run('{mount}')")

    tape = "<tape path='/dev/st0'/>"
    assert "//tape/@path" in libvirtd.hook("vm", "prepare", tape).stderr
    assert "//tape/@path" in Guard(libvirtd.host, "plug", "vm", xml=tape).refusal
    assert libvirtd.hook("vm", "prepare", "<tape/>", f"<metadata>{tape}</metadata>").returncode == 0


def test_a_release_that_is_too_old_says_which_is_needed(libvirtd):
    assert "libvirt is not installed" in qualify(libvirtd).stderr
    install(libvirtd, "8010.0")
    refused = qualify(libvirtd, "--json")
    assert refused.returncode == 2 and "9.0 or later" in json.loads(refused.stderr)["message"]
    assert "libvirt 8.10.0 is older than 9.0.0" in trouble(libvirtd.host)
    libvirtd.launcher = ["env", f"LD_PRELOAD={libvirtd.root}/libvirt.so.0.8010.0"]
    assert "is older than 9.0.0" in libvirtd.launch("vm", lease("vm")).outcome
