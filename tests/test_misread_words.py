"""Words on the command line that could be taken for something else, as "$N" is if N is unset."""

import pytest


@pytest.mark.parametrize("words", [
    ["disk", "gone", ""], ["disk", "repair", ""], ["disk", "gone", "0x1"],
    ["format", "--size", "--sector-size", ""], ["format", "--size", "--sector-size", "01000"],
    ["format", "--size", "--hosts", " 010"], ["format", "--size", "--hosts", "+010"],
    ["format", "--size", "--hosts", ""], ["format", "--size", "--drain", ""],
    ["format", "--size", "--timers", ""], ["format", "--size", "--renew", "", "--fence", ""],
    ["run", "vm", "--image-disk", "", "--", "true"], ["run", "vm", "++", "--", "true"],
], ids=" ".join)
def test_it_is_bad_usage(cluster, words):
    """With no daemon, a word that got through would lead to 0 or 69."""
    done = cluster.tenure(*words, env={"TENURE_SOCKET": str(cluster.folder / "none")})
    assert done.returncode == 2, done.stdout + done.stderr


def test_a_lease_can_be_called_plus_plus(hosts):
    hosts[0].hold("--lease=++")
    assert hosts[1].tenure("run", "vm", "--lease=++", "--", "true").returncode == 75
