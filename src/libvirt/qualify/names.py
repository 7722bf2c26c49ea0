"""What a build's files show without running it: the names that it has gained, and has lost."""

import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

SCHEMAS = Path("/usr/share/libvirt/schemas")
# By libvirt's own naming, these change nothing.
ONLY_READS = re.compile(r"(?:Get|List|Lookup|NumOf|Is|Has)[A-Z]")
# The C library's ways to open, replace or remove a file by its path.
HARMS = re.compile(
    r"\0((?:__)?(?:f?open|freopen|creat|truncate|unlink|rename)(?:at)?(?:64)?(?:_?2)?)(?=\0)")


def calls(libvirtd: Path) -> set[str]:
    """Each call of any client's is served by a function such as remoteDispatchDomainSave."""
    found = re.findall(rb"([a-z]+Dispatch[A-Z]\w+)Helper\0", libvirtd.read_bytes())
    return {name for name in map(bytes.decode, found) if not ONLY_READS.search(name)}


def paths_under(node: ElementTree.Element, steps: list[str]) -> Iterator[str]:
    kind, name = node.tag.partition("}")[2], node.get("name", "*")
    if kind in ("element", "attribute"):
        steps = [*steps, name if kind == "element" else f"@{name}"]
    elif kind == "ref" and name.endswith(("filePath", "FilePath", "DirPath", "dirPath")) and steps:
        yield "//" + "/".join(steps[-2:])
    for child in node:
        yield from paths_under(child, steps)


def paths() -> set[str]:
    """An XPath for each place where a guest's XML can name a file, such as //varstore/@path."""
    return {path for name in ("domaincommon", "domainsnapshot", "domainbackup", "storagecommon")
            for path in paths_under(ElementTree.parse(SCHEMAS / f"{name}.rng").getroot(), [])}


def unknown() -> set[str]:
    libvirtd = Path(shutil.which("libvirtd") or "libvirtd")
    served = calls(libvirtd)
    if "remoteDispatchDomainSave" not in served:
        raise OSError(f"{libvirtd} does not show which calls it serves")
    known = re.sub(r"#.*", "", Path(__file__).with_name("known.txt").read_text()).split()
    # A schema that has been rearranged may show only the last step of a place that is known.
    known += [f"//{name.rpartition('/')[2]}" for name in known]
    return {name for name in served | paths() if as_shown(name) not in known}


def as_shown(name: str) -> str:
    return re.sub(r"^[a-z]+Dispatch", "vir", name)


def mismatches(library: Path, preload: Path) -> list[str]:
    """The functions that the preloaded library needs and the build lacks, and the reverse."""
    theirs, ours = (file.read_text(encoding="latin-1") for file in (library, preload))
    qemu_img = Path(shutil.which("qemu-img") or "qemu-img").read_text(encoding="latin-1")
    # The storage driver has this one, and may not be installed. A trial shows whether it is called.
    needed = set(re.findall(r"\0(vir[A-Z]\w+)(?=\0)", ours)) - {"virStorageBackendRegister"}
    used = set(HARMS.findall(theirs + qemu_img))
    # A linker may keep one name as the end of another, so only a name's end is sure to show.
    return [*(f"libvirt lacks {name}" for name in sorted(needed) if name + "\0" not in theirs),
            *(f"{name} has no guard" for name in sorted(used) if name + "\0" not in ours)]
