"""What the packages rely on in the sources."""

import os
import re
import shutil
import socket
import subprocess

import pytest
from conftest import ROOT
from small_cluster import PATIENCE, Host


def test_the_packages_have_the_version_of_the_programs(bin_dir):
    version = subprocess.check_output([bin_dir / "tenure", "--version"], text=True).strip()
    assert (ROOT / "debian/changelog").read_text().startswith(f"tenure ({version}) ")


def test_setup_installs_what_the_packages_need_to_build():
    needed = re.findall(r"^ ([a-z0-9.+-]+),$", (ROOT / "debian/control").read_text(), re.M)
    assert "cmake" in needed
    assert set(needed) <= set((ROOT / "scripts/packages.txt").read_text().split())


def test_cmake_refuses_gcc_and_names_the_compiler_to_use(tmp_path):
    done = subprocess.run(["cmake", "-S", ROOT, "-B", tmp_path], capture_output=True, text=True,
                          env={**os.environ, "CXX": "g++"})
    assert done.returncode != 0 and "-DCMAKE_CXX_COMPILER=clang++-19" in done.stderr


def test_each_service_tells_systemd_once_it_listens(cluster, monkeypatch):
    cluster.format()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(cluster.folder / "notify"))
        systemd.settimeout(PATIENCE)
        monkeypatch.setenv("NOTIFY_SOCKET", systemd.getsockname())
        host = Host(cluster, "alpha")
        assert systemd.recv(100) == b"READY=1"
        host.start_daemon()
        assert systemd.recv(100) == b"READY=1"
        assert host.socket.is_socket()


@pytest.fixture
def installed(cluster, bin_dir):
    """A root with the programs where the package puts them, from which `cluster` runs them."""
    root = cluster.folder / "root"
    cluster.bin_dir = root / "usr/bin"
    cluster.bin_dir.mkdir(parents=True)
    for program in "tenure", "tenured", "tenure-watchdog":
        shutil.copy(bin_dir / program, cluster.bin_dir)
    return root


def preinst(root, notebook):
    script = (ROOT / "debian/preinst.in").read_text().replace("@NOTEBOOK@", notebook)
    return subprocess.run(["sh", "-c", script, "preinst", "upgrade", "0.1.0", "9"], text=True,
                          capture_output=True, env={**os.environ, "DPKG_ROOT": str(root)})


def test_a_package_installs_on_a_running_host_only_if_it_could_resume_it(cluster, installed):
    own = subprocess.check_output([cluster.bin_dir / "tenured", "--notebook-name"], text=True)
    own = own.strip()
    cluster.format()
    [host] = cluster.join("alpha")
    assert preinst(installed, own).returncode == 0
    for other in "tenure-notebook-99-disks-99", own + "0", own[:-1]:
        refused = preinst(installed, other)
        assert refused.returncode == 1 and "tenure maintain" in refused.stderr
    assert preinst(cluster.folder / "another-root", "other").returncode == 0
    assert host.tenure("leave").returncode == 0 and host.daemon.wait(PATIENCE) == 0
    assert preinst(installed, "other").returncode == 0


def test_a_host_whose_daemon_has_just_crashed_still_runs(cluster, installed):
    cluster.format()
    [host] = cluster.join("alpha")
    host.daemon.kill()
    host.daemon.wait()
    assert preinst(installed, "other").returncode == 1


def test_shared_groups_are_started_again_after_a_failure(bin_dir, tmp_path):
    subprocess.run(["cmake", "--install", bin_dir.parent, "--component", "tenure-libvirt",
                    "--prefix", tmp_path], check=True, capture_output=True)
    drop_ins = tmp_path.glob("lib/systemd/system/lvmlocks.service.d/*.conf")
    assert any("\nRestart=on-failure\n" in drop_in.read_text() for drop_in in drop_ins)
