"""What the packages rely on in the sources."""

import os
import re
import socket
import subprocess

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
