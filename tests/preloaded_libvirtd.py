"""A process in libvirtd's place, with the preloaded library in front of a stand-in for libvirt."""

import json
import subprocess
import sys

import pytest
from libvirtd_files import uuid_of

# A guest is its definition, and a security manager is the path of the image that it locks.
STAND_IN = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
int virStateInitialize() { return 0; }
void virThreadJobSet() {}
int virAccessManagerGetDefault() { return 1; }
int virDomainObjBeginJob() { return 0; }
int virDomainObjBeginAsyncJob() { return 0; }
void* virDomainObjGetOneDef(void* guest) { return guest; }
void virUUIDFormat(unsigned char* uuid, char* text) {
  for (int i = 0; i < 16; ++i)
    text += sprintf(text, i % 2 && i > 2 && i < 10 ? "%02x-" : "%02x", uuid[i]);
}
int virSecurityManagerTransactionCommit(char* image) { return open(image, O_RDWR) < 0 ? -1 : 0; }
int virSecurityManagerMoveImageMetadata(char* image) { return open(image, O_RDWR) < 0 ? -1 : 0; }
const char* g_strerror(int error) { return strerror(error); }
"""

# It evaluates a line at a time, and prints the error of each, if any.
PROGRAM = r"""
import ctypes, json, os, sys
c = ctypes.CDLL(None, use_errno=True)
c.g_strerror.restype = ctypes.c_char_p
c.fopen.restype = c.fopen64.restype = ctypes.c_ssize_t

def checked(result, failed=-1):
    if result == failed:
        raise OSError(ctypes.get_errno(), "")

def spawn(*words, leaves=False):
    complaints, stderr = os.pipe()
    if (child := os.fork()) == 0:
        os.dup2(stderr, 2)
        os.dup2(stderr, 1)
        if leaves:
            os.setsid()
        try:
            os.execv(words[0], words)
        except OSError as failure:
            os.write(2, c.g_strerror(failure.errno))
            os._exit(1)
    os.close(stderr)
    return child, open(complaints)

def run(*words, **how):
    child, complaints = spawn(*words, **how)
    said = complaints.read()
    assert os.waitpid(child, 0)[1] == 0, said

c.virStateInitialize()
for line in sys.stdin:
    try:
        error = exec(line)
    except OSError as failure:
        error = c.g_strerror(failure.errno).decode()
    except AssertionError as failure:
        error = str(failure)
    print(json.dumps(error), flush=True)
"""


def build_library(path, source, *options):
    subprocess.run(["gcc", "-shared", "-fPIC", *options, "-xc", "-", "-o", path], input=source,
                   text=True, check=True)
    return path


def preload_of(host):
    return host.cluster.bin_dir.parent / "libexec/tenure/tenure-libvirt-preload.so"


def preloaded_into(libvirtd, serves_a_client):
    """A launcher, for a QEMU that one of libvirtd's threads has forked."""
    request = "__attribute__((constructor)) void serve() { virThreadJobSet(); }"
    libvirt = build_library(libvirtd.root / f"libvirt-{serves_a_client}.so",
                            STAND_IN + request * serves_a_client)
    return ["env", f"LD_PRELOAD={preload_of(libvirtd.host)}:{libvirt}"]


class PreloadedLibvirtd:
    def __init__(self, libvirtd, release="9000.0"):
        host = libvirtd.host
        self.libvirt = build_library(libvirtd.root / f"libvirt.so.0.{release}", STAND_IN)
        preload = preload_of(host)
        self.process = host.cluster.start(
            sys.executable, "-c", PROGRAM, process_group=0, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**host.environment, "LD_PRELOAD": f"{preload}:{self.libvirt}"})
        (libvirtd.root / "run/libvirtd.pid").write_text(str(self.process.pid))
        self.do("pass")

    def attempt(self, line):
        """Returns the error as libvirt would word it, or None."""
        print(line, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def do(self, line):
        assert self.attempt(line) is None

    def refusal(self, line):
        error = self.attempt(line)
        assert error is not None, f"{line} succeeded"
        return error

    def begin_call(self, guest=None, arrives=False):
        self.do("c.virThreadJobSet(b'call')")
        if guest:
            definition = bytes(8) + uuid_of(guest).bytes
            self.do(f"c.virDomainObjBeginAsyncJob({definition}, 2, 0, 0)" if arrives else
                    f"c.virDomainObjBeginJob({definition}, 0)")


@pytest.fixture
def preloaded(filer):
    return PreloadedLibvirtd(filer)
