"""The three soaks of docs/dev/soak.md. Each takes up to an hour, and wants a machine of its own.

They run real processes, so a bug need not show in every run.
"""

import re
import subprocess

import pytest
from conftest import ROOT
from simulated import open_bug


@pytest.fixture(scope="module", params=["--seed 1", "--seed 2", "--seed 1 --timers fast"])
def passed(request, bin_dir, tmp_path_factory):
    """Whether each of the soak's checks passed."""
    soak = subprocess.run([ROOT / "scripts/soak", "run", tmp_path_factory.mktemp("soak"),
                           "--build", bin_dir.parent, *request.param.split()],
                          stdout=subprocess.PIPE, text=True)
    print(soak.stdout)
    if soak.returncode not in (0, 1):
        soak.check_returncode()
    return {check: verdict == "passed"
            for check, verdict in re.findall(r"^(\w+).*: (passed|FAILED)", soak.stdout, re.M)}


def test_a_soak_keeps_every_promise_and_leaks_no_descriptor(passed):
    assert passed["promises"] and passed["descriptors"]


@open_bug("Z1: a few hosts are reset though the timers do not call for it", strict=False)
def test_a_soak_resets_no_host_needlessly(passed):
    assert passed["resets"]


@open_bug("K107: a repair waits for its own host's outage", strict=False)
def test_a_soak_repairs_its_disks_in_time(passed):
    assert passed["repairs"]


@open_bug("N7: leases are not taken back, or not answered, by the next calm", strict=False)
def test_a_soak_recovers_by_each_calm(passed):
    assert passed["recovery"] and passed["waits"]


@open_bug("N8: the daemons' memory grows", strict=False)
def test_a_soak_keeps_its_memory_flat(passed):
    assert passed["memory"]
