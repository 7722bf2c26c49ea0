"""ARCHITECTURE.md is true of the code: the order of its folders, and the names in its steps."""

import collections
import re

from conftest import ROOT

PAGE = (ROOT / "ARCHITECTURE.md").read_text()
FOLDERS = re.findall(r"^\| `((?:src|tools)/[\w/]+)` \|", PAGE, re.M)


def folder_of(path):
    return max((folder for folder in FOLDERS if path.startswith(folder + "/")), key=len)


def product_includes():
    for source in ROOT.glob("src/**/*"):
        if source.suffix in (".cc", ".h") and not re.search(r"_(test|fuzz)$", source.stem):
            for header in re.findall(r'^#include "(?!tenure/)(.*)"', source.read_text(), re.M):
                yield str(source.relative_to(ROOT)), f"src/{header}"


def test_every_folder_is_listed():
    real = {str(path.relative_to(ROOT)) for parent in ("src", "src/protocol", "tools")
            for path in (ROOT / parent).iterdir() if path.is_dir() and path.name != "__pycache__"}
    assert set(FOLDERS) == real


def test_each_folder_of_the_product_includes_only_those_above_it():
    def allowed(source, header):
        if source.startswith("src/protocol/") and folder_of(header) == "src/protocol":
            return header != "src/protocol/node.h" or folder_of(source) == "src/protocol"
        return FOLDERS.index(folder_of(header)) <= FOLDERS.index(folder_of(source))

    includes = list(product_includes())
    assert len(includes) > 300
    assert not [pair for pair in includes if not allowed(*pair)]


def test_no_shared_header_leads_a_part_of_the_protocol_to_a_later_one():
    """Any part may include `src/protocol/*.h`, so those could hide a cycle between two parts."""
    includes = collections.defaultdict(set)
    for source, header in product_includes():
        includes[source].add(header)

    def parts_behind(path):
        for header in includes.get(path, ()):
            shared = folder_of(header) == "src/protocol"
            yield from parts_behind(header) if shared else [folder_of(header)]

    parts = [path for path in includes if folder_of(path).startswith("src/protocol/")]
    assert not [(path, part) for path in parts for part in parts_behind(path)
                if FOLDERS.index(part) > FOLDERS.index(folder_of(path))]


def test_each_name_is_defined_in_the_file_that_it_links_to():
    def defines(path, name):
        text = (ROOT / path).read_text()
        if name.startswith("Node::Impl::"):  # Its methods are defined inside the class.
            name = name.removeprefix("Node::Impl::")
        return re.search(rf"^(class|struct) {name}\b(?!;)|^ *\w\S* {name}\([^;]*\{{", text, re.M)

    links = re.findall(r"\[`([\w:]+)`\]\(([^)]+)\)", PAGE)
    assert len(links) > 50
    assert not [(name, path) for name, path in links if not defines(path, name)]


def test_no_two_headers_define_the_same_class():
    """They would share their symbols, and the linker would keep either."""
    homes = collections.defaultdict(list)
    for header in [*ROOT.glob("src/**/*.h"), *ROOT.glob("include/**/*.h")]:
        namespace = None
        for line in header.read_text().splitlines():
            if opened := re.match(r"namespace ([\w:]+) {", line):
                namespace = opened[1]
            elif defined := re.match(r"(?:class|struct) (\w+)(?: final)?(?: : [^{]*)? {", line):
                homes[namespace, defined[1]].append(str(header.relative_to(ROOT)))
    assert len(homes) > 200
    assert {name: files for name, files in homes.items() if len(files) > 1} == {}
