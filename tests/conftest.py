import os
from pathlib import Path

import pytest

pytest_plugins = ["interfaces", "pauses", "scheduling", "small_cluster"]

ROOT = Path(__file__).resolve().parent.parent

os.environ.pop("TENURE_CONFIG", None)
os.environ.pop("RUNTIME_DIRECTORY", None)


def pytest_configure(config):
    config.addinivalue_line("markers",
                            "quiet: has little time to spare, so scripts/test-quiet runs it")


@pytest.fixture(scope="session")
def bin_dir():
    """The folder of the programs under test."""
    return Path(os.environ.get("TENURE_BUILD", ROOT / "build")) / "bin"
