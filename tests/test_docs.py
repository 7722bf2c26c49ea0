"""What a machine can check of the manual: its links, paths, tests and options."""

import functools
import re
import subprocess

import pytest

from conftest import ROOT

MANUAL = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md")])
# The journal tells of the past, so it may name files and options that have gone.
JOURNAL = sorted(ROOT.glob("journal/**/*.md"))

FENCED = re.compile(r"^```.*?^```$", re.M | re.S)
OPTION = re.compile(r"(?<![\w-])--[a-z][a-z0-9-]*")
PATH = re.compile(r"(?<![\w/.-])(?:docs|examples|include|journal|model|packaging|scripts|src|tests"
                  r"|tools)/[\w./*-]*[\w/*]")
SOURCE = re.compile(r"[\w./]+\.(h|cc|py)")
TEST = re.compile(r"test_\w+|[A-Z]\w+\.[A-Z]\w+")
COMMAND = re.compile(r"(?:^|bin/|[\s(])(tenure(?:d|-watchdog|-lab|-sim|-disk)?) "
                     r"(.*?)(?= -- | && | \| |[#;)]|$)")


def prose(page):
    return FENCED.sub("", page.read_text())


def code(page):
    """Each line of a sample, and each span in backticks."""
    blocks = "\n".join(FENCED.findall(page.read_text())).splitlines()
    text = prose(page)
    return blocks + re.findall(r"^ {4,}(.*)", text, re.M) + re.findall(r"`([^`\n]+)`", text)


def anchors(page):
    titles = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


def links(page):
    """The file and anchor of each link that stays in the repository."""
    for target in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        path, _, anchor = target.partition("#")
        yield (page.parent / path).resolve() if path else page, anchor


@pytest.fixture(scope="module")
def help_of(bin_dir):
    @functools.cache
    def ask(program, *words):
        return subprocess.check_output([bin_dir / program, *words, "--help"], text=True)
    return ask


def subcommands(text):
    return re.findall(r"^  ([a-z-]+)", text.partition("Subcommands:\n")[2].split("\n\n")[0], re.M)


def options(text):
    listed = "\n".join(re.findall(r"^  (-\S+)", text, re.M))
    return set(OPTION.findall(listed))


def test_every_link_leads_somewhere():
    broken = [f"{page.name}: {path.name}#{anchor}"
              for page in MANUAL + JOURNAL for path, anchor in links(page)
              if not path.exists() or (anchor and anchor not in anchors(path))]
    assert not broken


def test_every_page_can_be_reached_from_the_readme():
    reached = [ROOT / "README.md"]
    for page in reached:
        reached += {path for path, _ in links(page) if path in MANUAL} - set(reached)
    assert set(ROOT.glob("docs/**/*.md")) - set(reached) == set()


def test_the_manual_gives_no_result_of_an_old_commit():
    """They belong in journal/results. The baseline is a program that is built from its commit."""
    commit = re.compile(r"`(?=\d*[a-f])[0-9a-f]{7,8}`")
    assert not [f"{page.name}: {line}" for page in MANUAL for line in prose(page).splitlines()
                if commit.search(line) and "baseline" not in line and page.name != "CHANGELOG.md"]


def test_no_page_has_the_marks_of_a_conflict():
    assert not [page.name for page in MANUAL + JOURNAL
                if re.search(r"^(<{7}|>{7}) ", page.read_text(), re.M)]


def test_the_proof_can_be_read_at_one_sitting():
    """A rule that it does not need belongs in safety.md."""
    assert len((ROOT / "docs/dev/proof.md").read_text().split()) <= 2500


def test_the_contract_and_the_promises_call_no_fixed_bug_open():
    cited = {path for page in ("contract.md", "promises.md", "dev/proof.md")
             for path, _ in links(ROOT / "docs" / page) if path.parent.name == "bugs"}
    assert len(cited) > 10
    assert not [path.stem for path in cited if "**Status:** fixed" in path.read_text()]


def test_every_path_that_is_named_exists():
    named = {(page.name, path) for page in MANUAL for line in code(page)
             for path in PATH.findall(line)}
    assert len(named) > 50
    assert not sorted((page, path) for page, path in named if not any(ROOT.glob(path.rstrip("/"))))


def test_every_source_file_and_test_that_is_named_exists():
    sources = [path for folder in ("src", "tests", "tools", "include", "examples", "model")
               for path in (ROOT / folder).rglob("*") if path.suffix in (".h", ".cc", ".py")]
    text = "\n".join(path.read_text() for path in sources)
    tests = {*re.findall(r"^def (test_\w+)", text, re.M),
             *map(".".join, re.findall(r"^TEST\w*\(\s*(\w+),\s*(\w+)", text, re.M))}
    spans = {span for page in MANUAL for span in code(page)}
    named = {span for span in spans if TEST.fullmatch(span)}
    files = {span.lstrip("./") for span in spans if SOURCE.fullmatch(span)}
    assert len(named) > 50 and len(files) > 20
    assert not named - tests
    assert not [name for name in files if not any(path.match(name) for path in sources)]


def test_every_sample_uses_options_that_exist(help_of):
    used = []
    for page in MANUAL:
        for program, rest in (found for line in code(page) for found in COMMAND.findall(line)):
            command = [program]
            for word in rest.split():
                if word in subcommands(help_of(*command)):
                    command.append(word)
            used += [(page.name, *command, option) for option in OPTION.findall(rest)]
    assert len(used) > 50
    assert not [use for use in used if use[-1] not in options(help_of(*use[1:-1]))]


def test_the_page_of_commands_has_exactly_the_options_of_the_programs(help_of):
    page = (ROOT / "docs/reference/commands.md").read_text()
    commands = [("tenured",), ("tenure",)]
    for command in commands:
        commands += [(*command, word) for word in subcommands(help_of(*command))]
    assert ("tenure", "disk", "repair") in commands
    real = {option for command in commands for option in options(help_of(*command))}
    assert set(OPTION.findall(page)) == real
    assert not [command for command in commands if " ".join(command) not in page]


def test_bash_completes_every_program_that_is_installed():
    calls = re.findall(r"^install_programs\(\S+ (.*?)(?:SETTINGS|\))",
                       (ROOT / "cmake/install.cmake").read_text(), re.M | re.S)
    programs = " ".join(calls).split()
    assert "tenure-ha" in programs
    subprocess.run(["bash", "-c", '. "$0" && complete -p "$@"', ROOT / "packaging/completion.bash",
                    *programs], check=True)


def test_the_package_for_libvirt_names_the_oldest_release():
    """K621. apt installed it beside a libvirtd that it crashed."""
    source = (ROOT / "src/libvirt/releases.cc").read_text()
    oldest, *_ = re.findall(r'"([0-9.]+)"', re.search(r"kTested\{.*?\}", source, re.S)[0])
    assert f"Breaks: libvirt0 (<< {oldest})\n" in (ROOT / "debian/control").read_text()
