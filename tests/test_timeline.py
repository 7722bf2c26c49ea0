"""`tenure-lab timeline` draws what a history says, at any size."""

import json
import subprocess
from xml.etree import ElementTree

import pytest

SVG = "{http://www.w3.org/2000/svg}"


class Picture:
    def __init__(self, text):
        self.bytes = len(text.encode())
        self.root = ElementTree.fromstring(text)
        self.texts = [element.text for element in self.root.iter(SVG + "text")]
        self.tips = {title.text: element for element in self.root
                     for title in element.iter(SVG + "title")}

    def time_at(self, x):
        """Reads the axis, as a person would."""
        ticks = [(float(text.get("x")), float(text.text[:-2]))
                 for text in self.root.iter(SVG + "text") if text.get("text-anchor")]
        (x0, t0), (x1, t1) = min(ticks), max(ticks)
        return t0 + (x - x0) * (t1 - t0) / (x1 - x0)

    def span(self, start):
        [bar] = [bar for tip, bar in self.tips.items() if tip.startswith(start)]
        x = float(bar.get("x"))
        return pytest.approx((self.time_at(x), self.time_at(x + float(bar.get("width")))), abs=0.1)


@pytest.fixture
def timeline(bin_dir, tmp_path):
    def run(records, *options):
        path = tmp_path / "history.jsonl"
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
        return subprocess.run([bin_dir / "tenure-lab", "timeline", path, *options],
                              capture_output=True, text=True)
    return run


def drawn(done):
    assert done.returncode == 0, done.stderr
    return Picture(done.stdout)


def joined(hosts):
    return [{"ev": "joined", "t": -1, "host": n, "boot": 1, "host_id": n + 1} for n in range(hosts)]


def grant(t, host, lease, generation):
    return {"ev": "result", "t": t, "asked": t - 0.01, "line": 2, "host": host, "boot": 1,
            "lease": lease, "outcome": "granted", "generation": generation}


def down(t, host, why):
    return {"ev": "down", "t": t, "host": host, "boot": 1, "why": why}


def takeover(lease="vm"):
    cut = {"ev": "fault", "line": 3, "action": "cut", "hosts": [0], "disks": [1, 2],
           "disk_count": 3}
    return [*joined(2), grant(1, 0, lease, 5), {**cut, "t": 4, "state": "on"},
            down(12, 0, "reset"), {**cut, "t": 14, "state": "off"}, grant(17, 1, lease, 9),
            {"ev": "end", "t": 20}]


def test_a_takeover_is_drawn_where_it_happened(timeline):
    picture = drawn(timeline(takeover()))
    assert picture.span("host 0, generation 5") == (1, 12)
    assert picture.span("cut from disks 1, 2") == (4, 14)
    assert picture.span("taken over in 5.0 s") == (12, 17)
    assert picture.span("host 1, generation 9") == (17, 20)
    assert "watchdog reset, at 12.000 s" in picture.tips
    assert any("No promise was broken" in text for text in picture.texts)


def test_options_narrow_it(timeline):
    records = [*takeover(), grant(2, 1, "[other,one]", 6)]
    picture = drawn(timeline(records, "--from", "13", "--to", "18", "--lease", "vm"))
    assert picture.span("taken over") == (13, 17) and '"[other,one]"' not in picture.texts
    assert not any(tip.startswith("host 0, gen") for tip in picture.tips)
    assert '"vm"' not in drawn(timeline(records, "--lease", "[other,one]")).texts
    texts = drawn(timeline(records, "--host", "0")).texts
    assert "host 0" in texts and '"vm"' in texts and '"[other,one]"' not in texts
    for options in (["--from", "5", "--to", "5"], ["--to", "nan"], ["--workload", "missing"]):
        done = timeline(records, *options)
        assert (done.returncode, done.stdout) == (2, "") and done.stderr


def test_a_breach_and_an_unfinished_history_are_not_passed_over(timeline):
    picture = drawn(timeline([*takeover(), grant(6, 1, "vm", 7)]))
    assert any(text.startswith("Promise 1 was broken") for text in picture.texts)
    assert not any("No promise" in text for text in picture.texts)
    assert any("not judged" in text for text in drawn(timeline(takeover()[:-1])).texts)
    assert drawn(timeline([])).texts


@pytest.mark.parametrize("name, shown", [
    ("</text><script>&amp;", '"</text><script>&amp;"'),
    ("a\n\x01\uffff]]>", '"a\\x0a\\x01\ufffd]]>"'),
    ("語" * 85, '"' + "語" * 15 + "…"),
])
def test_names_stay_text(timeline, name, shown):
    assert shown in drawn(timeline(takeover(name))).texts


def test_a_storm_on_800_hosts_fits_a_screen(timeline):
    records = [*joined(800), down(10, 7, "killed"), {"ev": "end", "t": 60}]
    records += [grant(1, n % 792 + 8, f"vm-{n}", 1) for n in range(60_000)]
    for n in range(150):
        records += [grant(1, 7, f"lost-{n}", 1), grant(56 + n / 149, n + 8, f"lost-{n}", 2)]
    picture = drawn(timeline(records))
    assert {"host 7", "799 hosts with no fault", "150 leases of host 7", '"lost-149"',
            "taken over in 46.0 to 47.0 s", "peak 60,000 held"} <= set(picture.texts)
    assert int(picture.root.get("height")) < 800 and picture.bytes < 100_000


def test_a_different_fault_on_each_of_800_hosts_fits_too(timeline):
    records = [*joined(800), {"ev": "end", "t": 100}]
    for n in range(800):
        cut = {"ev": "fault", "line": n + 2, "action": "cut", "hosts": [n], "disks": [0],
               "disk_count": 3}
        records += [{**cut, "t": n / 10, "state": "on"}, {**cut, "t": n / 10 + 2, "state": "off"}]
    picture = drawn(timeline(records))
    assert {"790 hosts with other faults", "peak 20 at once"} <= set(picture.texts)
    assert int(picture.root.get("height")) < 800
