"""Fixtures that build against the libraries as a user does."""

import inspect
import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent


@pytest.fixture(scope="session")
def python_path(bin_dir, tmp_path_factory):
    """A folder into which pip has installed the Python package."""
    folder = tmp_path_factory.mktemp("site")
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--no-build-isolation",
                    "--no-index", "--no-cache-dir", "--target", folder, ROOT / "python"],
                   env={**os.environ, "TENURE_BUILD": str(bin_dir.parent),
                        "CFLAGS": "-Wall -Werror"}, check=True)
    return folder


@pytest.fixture(scope="session")
def compile_c(bin_dir, tmp_path_factory):
    """Builds a program from one file, with nothing but tenure.h and libtenure.so."""
    def build(source):
        program = tmp_path_factory.mktemp("c") / source.stem
        lib = bin_dir.parent / "lib"
        subprocess.run(["cc", "-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror", "-pthread",
                        source, f"-I{ROOT}/include", f"-L{lib}", f"-Wl,-rpath,{lib}", "-ltenure",
                        "-o", program], check=True)
        return program
    return build


@pytest.fixture
def python(python_path):
    """Starts a program that has `tenure` imported and `client` connected to a host."""
    def start(host, code, *arguments):
        prelude = "import os, signal, sys, threading, time, tenure; client = tenure.Client()\n"
        return host.cluster.start(
            sys.executable, "-u", "-X", "dev", "-c", prelude + inspect.cleandoc(code), *arguments,
            env={**host.environment, "PYTHONPATH": str(python_path)}, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE)
    return start
