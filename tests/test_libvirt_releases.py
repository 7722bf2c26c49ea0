"""Under a release of libvirt that it does not know, the preloaded library guesses nothing."""

import re
import subprocess

import pytest
from preloaded_libvirtd import PreloadedLibvirtd, build_library, preload_of
from test_libvirt_guests import image, libvirtd  # noqa: F401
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


def test_no_private_function_is_disturbed(libvirtd):
    preload = preload_of(libvirtd.host)
    symbols = subprocess.check_output(["nm", "-D", "--defined-only", preload], text=True)
    private = sorted({name for name in re.findall(r" (vir\w+)", symbols) if not PUBLIC.match(name)})
    assert "virStateInitialize" in private and "virDomainObjBeginJob" in private
    versions = libvirtd.root / "versions"
    versions.write_text("LIBVIRT_PRIVATE_7.0.0 { global: *; };")
    libvirt = build_library(
        libvirtd.root / "libvirt.so.0.7000.0",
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
    assert error is None if mounts else "not been tested with libvirt 12.1.0" in error
