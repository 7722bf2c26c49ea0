"""The runner of the QEMU and SAN suites, with no guest."""

import shutil
import sys
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).parents[1] / "tools"))

from qemu.guest import Failure  # noqa: E402
from qemu.suite import play  # noqa: E402


def test_a_dead_guest_fails_only_its_own_story():
    def refuse():
        raise ConnectionRefusedError

    def story(_):
        raise Failure("its QEMU has ended")

    def make_rig(folder):
        return SimpleNamespace(guests=lambda: [SimpleNamespace(answers=refuse)],
                               stop=lambda: shutil.rmtree(folder))

    assert play(story, make_rig) is False
