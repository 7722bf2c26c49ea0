"""Writes man pages from the programs' --help and the sample settings, so that they cannot drift.

Usage: man_pages.py FOLDER VERSION FILE...
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

# CLI11 starts a description in this column, or on the next line if the name reaches it.
COLUMN = 30
LISTS = {"Positionals:": "ARGUMENTS", "Options:": "OPTIONS"}
SEE_ALSO = ["tenure (1)", "tenured (1)", "tenure-watchdog (1)", "tenure.toml (5)"]


def escaped(text: str) -> str:
    for plain, roff in (("\\", r"\e"), ("-", r"\-"), ("'", r"\(aq"), ("`", r"\(ga")):
        text = text.replace(plain, roff)
    return r"\&" + text


def items(lines: list[str]) -> list[tuple[str, str]]:
    """The names and descriptions in one of CLI11's lists."""
    found = []
    for item in re.split(r"\n(?=  \S)", "\n".join(lines)):
        padded = item[COLUMN - 1:COLUMN] == " " and "\n" not in item[:COLUMN]
        first, _, rest = item.partition("\n")
        split = COLUMN if padded and (not rest or first[COLUMN - 2] == " ") else len(first)
        found.append((item[:split].strip(), " ".join(item[split:].split())))
    return found


def entry(name: str, description: str) -> list[str]:
    breakable = escaped(name).replace(",", r",\:")  # A list of choices can outgrow a line.
    return [".TP", rf"\fB{breakable}\fR", escaped(description)]


def prose(paragraph: list[str]) -> Iterator[str]:
    """Indented lines are kept as they are."""
    yield ".PP"
    for line in paragraph:
        yield from [".EX", escaped(line), ".EE"] if line.startswith(" ") else [escaped(line)]


def write_page(folder: Path, name: str, section: int, summary: str, body: list[str],
               related: list[str]) -> None:
    others = [page for page in dict.fromkeys(related + SEE_ALSO) if page.split()[0] != name]
    path = folder / f"man{section}/{name}.{section}"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("\n".join([
        f'.TH {name.upper()} {section} "" "Tenure {sys.argv[2]}"', ".nh", ".ad l",
        ".SH NAME", rf"{name} \- {escaped(summary.rstrip('.'))[2:]}", *body,
        '.SH "SEE ALSO"', ",\n".join(f".BR {page}" for page in others), ""]))


def help_of(program: Path, words: list[str]) -> list[list[str]]:
    text = subprocess.check_output([program, *words, "--help"], text=True)
    return [paragraph.splitlines() for paragraph in re.split(r"\n\n+", text.strip())]


def commands_under(program: Path, words: list[str]) -> Iterator[tuple[list[str], str]]:
    """Only those that can be run: a page for the group `tenure disk` would hide tenure-disk's."""
    for title, *lines in help_of(program, words):
        for word, description in items(lines) if title == "Subcommands:" else []:
            path = [*words, word]
            yield from list(commands_under(program, path)) or [(path, description)]


def write_command(folder: Path, program: Path, words: list[str]) -> None:
    """Writes the page of one command, and those of its subcommands."""
    head, *paragraphs = help_of(program, words)
    command = " ".join([program.name, *words])
    usage = re.sub(r"^Usage: .*?(?= \[OPTIONS\])", command, head[-1])
    lists: list[str] = []
    notes: list[str] = []
    examples, related = [], []
    for title, *lines in paragraphs:
        if title == "Subcommands:":
            lists.append(".SH COMMANDS")
            for path, description in commands_under(program, words):
                lists += entry(" ".join(path), description)
                related.append("-".join([program.name, *path]) + " (1)")
                write_command(folder, program, path)
        elif title in LISTS:
            lists.append(f".SH {LISTS[title]}")
            lists += [line for item in items(lines) for line in entry(*item)]
        elif title.startswith("Example"):
            examples += [".SH EXAMPLES", *prose(lines)]
        else:
            notes += prose([title, *lines])
    body = [".SH SYNOPSIS", escaped(usage),
            ".SH DESCRIPTION", *map(escaped, head[:-1]), *notes, *lists, *examples]
    write_page(folder, command.replace(" ", "-"), 1, head[0], body, related)


def write_settings(folder: Path, sample: Path) -> None:
    body = [".SH SYNOPSIS", "/etc/tenure/tenure.toml", ".SH DESCRIPTION"]
    for paragraph in sample.read_text().split("\n\n"):
        comments = [line[2:] for line in paragraph.splitlines() if line.startswith("# ")]
        rest = [line for line in paragraph.splitlines() if not line.startswith("# ")]
        if not rest:
            body += prose(comments)
        elif rest[0].startswith("["):
            body += [f".SS {rest[0]}", *prose(comments)]
        else:
            body += entry(", ".join(rest), " ".join(comments))
    write_page(folder, "tenure.toml", 5, "Tenure's settings", body, [])


def main() -> None:
    folder = Path(sys.argv[1])
    for old in folder.glob("man?/*"):
        old.unlink()
    for path in map(Path, sys.argv[3:]):
        if path.suffix == ".toml":
            write_settings(folder, path)
        else:
            write_command(folder, path, [])


if __name__ == "__main__":
    main()
