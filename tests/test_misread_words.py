"""Words on the command line that could be taken for something else, as "$N" is if N is unset."""

import json
import subprocess

import pytest
from small_cluster import eventually
from test_maintenance import QUICK
from test_status import stop


@pytest.mark.parametrize("words", [
    ["disk", "gone", ""], ["disk", "repair", ""], ["disk", "gone", "0x1"],
    ["format", "--size", "--sector-size", ""], ["format", "--size", "--sector-size", "01000"],
    ["format", "--size", "--hosts", " 010"], ["format", "--size", "--hosts", "+010"],
    ["format", "--size", "--hosts", ""], ["format", "--size", "--drain", ""],
    ["format", "--size", "--timers", ""], ["format", "--size", "--renew", "", "--fence", ""],
    ["run", "vm", "--image-disk", "", "--", "true"], ["run", "vm", "++", "--", "true"],
    ["run", "--shared=", "vm1", "vm2", "--", "true"], ["lost", "--forget=", "vm"],
    ["disk", "repair", "--vacated=", "1"],
    *(["run", "vm", "--definition", "/dev/null", f"--memory={size}", "--", "true"]
      for size in ["-1", "0x10GiB", "99999999999999999999", "99999999999EiB"]),
], ids=" ".join)
def test_it_is_bad_usage(cluster, words):
    """With no daemon, a word that got through would lead to 0 or 69."""
    done = cluster.tenure(*words, env={"TENURE_SOCKET": str(cluster.folder / "none")})
    assert done.returncode == 2, done.stdout + done.stderr


def test_a_lease_can_be_called_plus_plus(hosts):
    hosts[0].hold("--lease=++")
    assert hosts[1].tenure("run", "vm", "--lease=++", "--", "true").returncode == 75


@pytest.mark.parametrize("program", ["tenured", "tenure-ha", "tenure-watchdog"])
def test_no_program_takes_the_next_word_for_an_empty_value(bin_dir, program):
    done = subprocess.run([bin_dir / program, "--config=", "/nowhere", "--help"], text=True,
                          capture_output=True)
    assert done.returncode == 2 and "nothing after its equals sign" in done.stderr


def test_a_flag_that_is_false_is_off_and_numbers_are_decimal(cluster):
    cluster.format(*QUICK)
    alpha, beta = cluster.join("alpha", "beta")
    (cluster.folder / "definition").write_text("x")
    alpha.hold("vm", "--definition", cluster.folder / "definition", "--priority=-010",
               "--memory", "016GiB")
    stop([alpha])
    lost = json.loads(eventually(lambda: beta.tenure("lost", "--json").stdout))["guest"]
    assert (lost["priority"], lost["memory_bytes"]) == (-10, 16 << 30)

    beta.tenure("lost", "--forget=false", "vm")
    eventually(lambda: beta.tenure("lost", "--watch=false", "--json").stdout)
