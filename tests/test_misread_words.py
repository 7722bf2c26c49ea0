"""Words on the command line that could be taken for something else, as "$N" is if N is unset."""

import json
import subprocess
from pathlib import Path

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


@pytest.mark.parametrize("line, word", [
    ("run vm --definition /dev/null --memory 4096 -- true", "4096"),
    ("run vm --definition /dev/null --memory 4 GiB -- true", '"4" needs a unit'),
    ("run vm \u2013definition file -- true", "\u2013definition"), ("run vm \u2014 true", "\u2014"),
    ("elect vm \u2212\u2212watch", "\u2212watch"), ("who vm \u2011\u2011json", "\u2011json"),
    ("status \u2013all", "\u2013all"), ("lost \u2014forget vm", "\u2014forget"),
    ("cordon \uff0dh", "\uff0dh"), ("format --size \u2013hosts 9", "\u2013hosts"),
    ("run vm --wait 5 min -- true", "min"), ("run vm --offer=5 s -- true", '"s"'),
    ("run vm -w5 hours -- true", "hours"), ("run vm wait=60 -- true", "wait=60"),
    ("run --image a.img README.md -- true", "README.md"),
])
def test_a_mistyped_option_or_size_is_refused_by_name(cluster, monkeypatch, line, word):
    monkeypatch.chdir(Path(__file__).parent.parent)
    done = cluster.tenure(*line.split(), env={"TENURE_SOCKET": str(cluster.folder / "none")})
    assert done.returncode == 2 and word in done.stderr, done.stderr


@pytest.mark.parametrize("line", [
    "run --lease=\u2013a --lease=wait=60 --wait 0 --lease=min -- true \u2013a", "who -- \u2013a",
    "run a\u2013b a=b min --wait 0 100 -- true", "elect --value wait=60 --wait 0 vm -- true",
    "run vm --definition /dev/null --memory 0 -- true", "run --image a.img vm -- true",
])
def test_one_that_is_meant_so_gets_through(cluster, line):
    done = cluster.tenure(*line.split(), env={"TENURE_SOCKET": str(cluster.folder / "none")})
    assert done.returncode == 69, done.stderr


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
