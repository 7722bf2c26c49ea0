"""Builds the extension, and puts the checkout's libtenure.so.1 beside it.

TENURE_BUILD names a folder where the library is built already.
"""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from setuptools import Extension, setup  # type: ignore[import]
from setuptools.command.build_ext import build_ext  # type: ignore[import]

ROOT = Path(__file__).resolve().parent.parent
LIBRARY = Path(os.environ.get("TENURE_BUILD", ROOT / "build"), "lib", "libtenure.so.1").resolve()
[VERSION] = re.findall(r"project\(tenure VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())


class BuildWithLibrary(build_ext):  # type: ignore[misc]
    def run(self) -> None:
        if "TENURE_BUILD" not in os.environ:
            subprocess.run([ROOT / "scripts/build", "release", "libtenure_shared"], check=True)
        super().run()
        folder = Path(self.get_ext_fullpath("tenure._native")).parent
        shutil.copy(LIBRARY, folder / "libtenure.so.1")


with tempfile.TemporaryDirectory() as scratch:
    setup(
        version=VERSION,
        ext_modules=[Extension(
            "tenure._native", ["native/module.c", "native/arguments.c", "native/results.c"],
            include_dirs=[str(ROOT / "include")], extra_objects=[str(LIBRARY)],
            extra_compile_args=["-fvisibility=hidden"], runtime_library_dirs=["$ORIGIN"],
            define_macros=[("Py_LIMITED_API", "0x030b0000")], py_limited_api=True)],
        cmdclass={"build_ext": BuildWithLibrary},
        options={"build": {"build_base": scratch}, "egg_info": {"egg_base": scratch},
                 "bdist_wheel": {"py_limited_api": "cp311"}})
