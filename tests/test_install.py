"""Tenure as installed: by `cmake --install`, or already, under the prefix in TENURE_INSTALLED."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from lab import LiveCluster, wait_until

HERE = Path(__file__).resolve().parent


def output(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, timeout=600, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(scope="module")
def prefix(request, tmp_path_factory):
    if "TENURE_INSTALLED" in os.environ:
        return Path(os.environ["TENURE_INSTALLED"])
    bin_dir = request.getfixturevalue("bin_dir")
    if "TENURE_SANITIZE:STRING=\n" not in (bin_dir.parent / "CMakeCache.txt").read_text():
        pytest.skip("a user's program cannot link a sanitized library")
    if not os.access(bin_dir.parent, os.W_OK):
        pytest.skip("CMake writes its manifest in the build folder")
    folder = tmp_path_factory.mktemp("prefix")
    output("cmake", "--install", bin_dir.parent, "--prefix", folder)
    return folder


@pytest.fixture(autouse=True)
def search_paths(prefix, monkeypatch):
    [libraries] = {path.parent.resolve() for pattern in ("lib*/", "lib/*/")
                   for path in prefix.glob(pattern + "libtenure.so")}
    monkeypatch.setenv("PATH", f"{prefix}/bin:{os.environ['PATH']}")
    monkeypatch.setenv("MANPATH", f"{prefix}/share/man")
    monkeypatch.setenv("PKG_CONFIG_PATH", f"{libraries}/pkgconfig")
    monkeypatch.setenv("LD_LIBRARY_PATH", str(libraries))
    monkeypatch.setenv("TENURE_CONFIG", "/dev/null")


def test_the_lease_of_a_dead_writer_fails_over(prefix, tmp_path):
    with LiveCluster(prefix / "bin", tmp_path, hosts=3, down=[1], timers="fast") as lab:
        lab.do("start_host", hosts=[1], clock_rate=1.0005)
        lab.wait_for_vote(1)
        assert "libtenure-lab-clock" in lab.run(1, "cat", "/proc/self/maps").stdout
        old = lab.acquire(0, "vm", wait=60, write_every=0.1)
        lab.wait_for("write", generation=old.generation)
        assert lab.run(2, "tenure", "run", "vm", "--", "true").returncode == 75
        lab.do("kill_host", hosts=[0])
        lab.do("acquire", hosts=[1], leases=["vm"], wait=120, write_every=0.1)
        [new] = wait_until(lambda: lab.history().grants(host=1), "the takeover", seconds=120)
        lab.wait_for("write", generation=new.generation)
        assert new.generation > old.generation and new.t > lab.history().one("down").t


def expect_each_takes_a_lease(prefix, folder, *commands):
    with LiveCluster(prefix / "bin", folder, hosts=1, timers="default") as lab:
        runs = [lab.run(0, *command) for command in commands * 2]
    assert [(run.returncode, run.stderr) for run in runs] == [(0, "")] * len(runs)
    generations = [int(run.stdout) for run in runs]
    assert generations == sorted(set(generations))


def test_programs_build_through_pkg_config(prefix, tmp_path):
    for compiler, source, package in [(["gcc"], "hold.c", "tenure"),
                                      (["g++", "-std=c++20"], "hold.cc", "tenure++")]:
        flags = output("pkg-config", "--cflags", "--libs", package).split()
        output(*compiler, "-Wall", "-Werror", HERE / "install" / source, "-o", tmp_path / package,
               *flags)
    assert "[libtenure.so.1]" in output("readelf", "--dynamic", tmp_path / "tenure")
    expect_each_takes_a_lease(prefix, tmp_path, [tmp_path / "tenure"], [tmp_path / "tenure++"])


def test_programs_build_through_cmake(prefix, tmp_path):
    output("cmake", "-GNinja", "-S", HERE / "install", "-B", tmp_path,
           f"-DCMAKE_PREFIX_PATH={prefix}")
    output("cmake", "--build", tmp_path)
    expect_each_takes_a_lease(prefix, tmp_path, [tmp_path / "hold_c"], [tmp_path / "hold_cc"])


@pytest.mark.skipif(os.environ.get("TENURE_INSTALLED") != "/usr", reason="only a .deb has it")
def test_the_python_package_works(prefix, tmp_path):
    script = ("import tenure\n"
              "with tenure.Client() as client, client.acquire('hold', wait=60) as lease:\n"
              "    print(lease.generation)")
    expect_each_takes_a_lease(prefix, tmp_path, ["/usr/bin/python3", "-I", "-c", script])


def test_systemd_accepts_the_units(prefix):
    units = sorted(prefix.glob("lib/systemd/system/tenure*.service"))
    assert {"tenured.service", "tenure-watchdog.service"} <= {unit.name for unit in units}
    done = subprocess.run(["systemd-analyze", "verify", "--man=no", *units], capture_output=True,
                          text=True)
    assert done.returncode == 0 and "tenure" not in done.stderr, done.stderr
    for unit in units:
        assert f"\nExecStart={prefix}/bin/tenure" in unit.read_text()


@pytest.mark.parametrize("command", ["tenure", "tenure run", "tenure disk repair", "tenured",
                                     "tenure-watchdog", "tenure-disk", "tenure-lab generate"])
def test_a_man_page_has_every_word_of_the_help(command):
    page = subprocess.run(["man", "--warnings", command.replace(" ", "-")], capture_output=True,
                          text=True, env={**os.environ, "LC_ALL": "C", "MANWIDTH": "200"})
    assert (page.returncode, page.stderr) == (0, "")
    help_text = re.sub(r"^(\w+:$|Usage: .*)", "", output(*command.split(), "--help"), flags=re.M)
    groups = {"Look", "after", "the", "cluster's", "disks"}  # Only their commands are listed.
    assert set(help_text.split()) - set(page.stdout.split()) <= groups


@pytest.mark.parametrize("line, wanted", [
    ("tenure form", ["format"]), ("tenure disk repa", ["repair"]),
    ("tenure run vm --wai", ["--wait"]), ("tenured --log-level w", ["warning"])])
def test_bash_completes(prefix, line, wanted):
    script = ('. "$1"; shift; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))\n'
              '_tenure "$1" "${@: -1}" "${@: -2:1}"; echo "${COMPREPLY[@]}"')
    completion = prefix / "share/bash-completion/completions" / line.split()[0]
    assert output("bash", "-c", script, "bash", completion, *line.split()).split() == wanted
