"""`tenure top`, in a real terminal."""

import json
import shlex
import signal
import subprocess

import pytest
from small_cluster import eventually, running
from test_guest_lists import run_guest


class Terminal:
    def __init__(self, host, *settings):
        self._tmux = ["tmux", "-u", "-f", "/dev/null", "-S", str(host.folder / "tmux")]
        self.server = host.cluster.start(*self._tmux, "-D", stdin=subprocess.DEVNULL)
        eventually((host.folder / "tmux").exists)
        top = shlex.join(["env", "LC_ALL=C.UTF-8", f"TENURE_SOCKET={host.socket}", *settings,
                          str(host.cluster.bin_dir / "tenure"), "top"])
        self.tmux("new-session", "-d", "-x", "120", "-y", "30", "sh", "-c",
                  f"echo before; {top}; echo exit $?; exec cat")

    def tmux(self, *words):
        return subprocess.check_output([*self._tmux, *words], encoding="utf-8")

    def shows(self, *texts):
        def screen():
            shown = self.tmux("capture-pane", "-p")
            return all(text in shown for text in texts) and shown.splitlines()
        return eventually(screen)

    def resize(self, columns, rows):
        self.tmux("resize-window", "-x", str(columns), "-y", str(rows))

    def has_colours(self):
        return "\x1b[32m" in self.tmux("capture-pane", "-p", "-e")


def test_it_shows_a_death_at_any_size_and_leaves_the_terminal_as_it_was(cluster, python):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    terminal = Terminal(beta)
    assert ".." in terminal.shows("Cluster: healthy", "2 ok (.)", "Disk 2:  ok", "0 guests")
    assert terminal.has_colours()

    for number in range(12):
        run_guest(alpha, f"vm-{number}")
    definer = python(alpha, r"""
        lease = client.acquire("odd")
        guest = tenure.Guest("\x1b[2J\u65e5\u672c\n", priority=1)
        client.define("odd", tenure.Definition(guest, b""))
        print("defined")
        input()
        """)
    assert definer.stdout.readline() == "defined\n"
    alpha.daemon.kill()
    screen = terminal.shows("degraded", "X: alpha", "13 guests: 13 down", "vm-11 ")
    assert "X." in screen and any(row.startswith("\\x1b[2J日本\\x0a ") for row in screen)

    terminal.resize(60, 16)
    assert terminal.shows("1-4 of 13")[1].startswith("Hosts:")
    terminal.tmux("send-keys", "End", "Up")
    terminal.shows("9-12 of 13", "vm-10 ")
    terminal.resize(9, 2)
    terminal.shows("Cluster:", "q quits")
    terminal.resize(120, 30)
    terminal.shows("vm-0 ", "vm-11 ")
    terminal.tmux("send-keys", "q")
    assert terminal.shows("exit 0")[:2] == ["before", "exit 0"]


def test_it_needs_no_colours_and_shows_nothing_stale_without_its_daemon(hosts):
    terminal = Terminal(hosts[0], "NO_COLOR=1")
    terminal.shows("healthy")
    assert not terminal.has_colours()
    hosts[0].daemon.kill()
    assert not any("Disk" in row for row in terminal.shows("Cluster: unknown"))
    hosts[0].start_daemon()
    terminal.shows("healthy")


def test_it_quits_while_its_daemon_is_frozen(hosts):
    hosts[0].daemon.send_signal(signal.SIGSTOP)
    terminal = Terminal(hosts[0])
    terminal.shows("Asking tenured")
    terminal.tmux("send-keys", "q")
    terminal.shows("exit 0")


def test_it_ends_with_its_terminal(hosts):
    terminal = Terminal(hosts[0], "env", "--ignore-signal=HUP")
    terminal.shows("healthy")
    shell = terminal.tmux("display-message", "-p", "#{pane_pid}").strip()
    with open(f"/proc/{shell}/task/{shell}/children") as children:
        top = hosts[0].cluster.adopt(children.read())
    terminal.server.kill()
    eventually(lambda: not running(top))


@pytest.mark.parametrize("name", ["dumb", "no-such"])
def test_a_terminal_that_cannot_draw_is_refused(hosts, name):
    Terminal(hosts[0], f"TERM={name}").shows(f'whose TERM is "{name}"', "exit 2")


def test_programs_get_json(hosts):
    refused = hosts[0].tenure("top")
    assert refused.returncode == 2 and "needs a terminal" in refused.stderr
    look = json.loads(hosts[0].start_tenure("top", "--json").stdout.readline())
    assert (look["health"], len(look["hosts"]), look["problems"]["guests"]) == ("healthy", 2, [])
