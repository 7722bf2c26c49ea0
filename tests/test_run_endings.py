"""`tenure run` keeps its leases while anything of its command's can write, and no longer."""

import os
import shutil
import shlex
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_escapes import DROP_MARK, needs_cgroups, scope  # noqa: F401
from test_holders import assert_held_until_killed
from test_users import ALICE, GROUP, join, needs_root

# /proc is still the host's, so this is its number there.
STAY = 'import os, time; print(os.readlink("/proc/self"), flush=True); time.sleep(600)'
DROP_SOCKET = "import os; os.closerange(3, 1000)"
DROP_CGROUP = "import sys; procs = open(sys.argv[1] + '/cgroup.procs', 'w'); print(0, file=procs)"
SHED = {"socket": DROP_SOCKET, "mark": DROP_MARK, "cgroup": DROP_CGROUP + "; procs.close()"}


def keeping_only(link, cgroup):
    """A program that sheds its other links to the holder, and stays."""
    steps = [step for name, step in SHED.items() if name != link]
    return [sys.executable, "-c", "\n".join([*steps, STAY]), cgroup]


# It ends once its child has said who it is.
IN_THE_BACKGROUND = ["sh", "-c", '("$@" &) | head -n 1', "-"]


@needs_root
@needs_cgroups
@pytest.mark.parametrize("link", SHED)
def test_a_descendant_in_a_containers_pid_namespace_keeps_the_lease(
        cluster, hosts, scope, link):  # noqa: F811
    """An orphan there goes to that namespace's init, and not to a subreaper outside it."""
    container = cluster.start("unshare", "--pid", "--fork", "--kill-child", "sleep", "600")
    init = eventually(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text)
    run = hosts[0].start_tenure("run", "vm", "--", "nsenter", "--target", init.strip(), "--pid",
                                *IN_THE_BACKGROUND, *keeping_only(link, scope))
    descendant = cluster.adopt(run.stdout.readline())
    assert ("have its socket" if link == "socket" else "PID namespace") in run.stderr.readline()
    assert_held_until_killed(hosts[1], descendant)
    assert run.wait(PATIENCE) == 0


SERVICE = """
import socket, sys
link = socket.socket(fileno=int(sys.argv[1])).accept()[0]
kept = socket.recv_fds(link, 1, 1)
""" + STAY

HAND_OVER = """
import socket, sys
link = socket.socket(socket.AF_UNIX)
link.connect(sys.argv[1])
socket.send_fds(link, [b"x"], [10])
"""


@pytest.mark.parametrize("killed", [False, True])
def test_a_service_that_was_handed_the_socket_keeps_the_lease(cluster, hosts, killed):
    address = str(cluster.folder / "service")
    with socket.create_server(address, family=socket.AF_UNIX) as listener:
        service = cluster.start(sys.executable, "-c", SERVICE, listener.fileno(),
                                pass_fds=[listener.fileno()], stdout=subprocess.PIPE)
    run = hosts[0].start_tenure("run", "vm", "--", sys.executable, "-c", HAND_OVER, address)
    assert service.stdout.readline()
    assert "have its socket" in run.stderr.readline()
    if killed:
        keeper = int(Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text())
        run.kill()
        os.kill(keeper, signal.SIGKILL)
    assert_held_until_killed(hosts[1], service.pid)
    assert run.wait(PATIENCE) == (-signal.SIGKILL if killed else 0)


@needs_cgroups
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_signal_to_run_frees_no_lease_of_a_descendant_that_has_shed_every_link(
        cluster, hosts, scope, number):  # noqa: F811
    """As after `sudo -i`: sudo closes the socket, and PAM resets the limit and the cgroup."""
    run = hosts[0].start_tenure("run", "vm", "--", *IN_THE_BACKGROUND, *keeping_only(None, scope))
    descendant = cluster.adopt(run.stdout.readline())
    assert "left running" in run.stderr.readline()
    run.send_signal(number)
    run.wait(PATIENCE)
    assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS)
    assert "ended without releasing" not in hosts[0].log()
    assert_held_until_killed(hosts[1], descendant)


def test_the_keeper_keeps_no_pipe_of_a_run_that_has_gone(cluster, hosts):
    run = hosts[0].start_tenure("run", "vm", "--", "sh", "-c", "sleep 600 <&- >&- 2>&- & echo $!")
    descendant = cluster.adopt(run.stdout.readline())
    run.kill()
    run.communicate(timeout=PATIENCE)
    assert_held_until_killed(hosts[1], descendant)


@needs_root
def test_a_run_ends_though_its_user_is_at_the_limit_on_connections(cluster):
    cluster.format()
    host = join(cluster, "alpha", ["prlimit", "--nofile=100"])  # 12 connections, and 6 for a user.
    program = shutil.copy(cluster.bin_dir / "tenure", host.folder)
    runs = [cluster.start("setpriv", f"--reuid={ALICE}", f"--regid={GROUP}", "--clear-groups",
                          program, "run", f"vm-{n}", "--", "sh", "-c", "echo; cat; false",
                          env=host.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            for n in range(6)]
    for run in runs:
        assert run.stdout.readline()
    for run in runs:
        run.stdin.close()
    assert [run.wait(PATIENCE) for run in runs] == [1] * 6


def test_a_run_releases_though_the_sockets_file_is_gone(hosts):
    run = hosts[0].start_tenure("run", "vm", "--", "sh", "-c", 'rm "$TENURE_SOCKET"; false')
    assert run.wait(PATIENCE) == 1 and hosts[1].gets("vm")


@pytest.mark.parametrize("command, asker", [
    ("systemctl --user start db", "systemctl start"), ("/usr/bin/ssh db true", "ssh"),
    ("sudo -u qemu env A=b timeout 5 docker run db", "docker run"), ("at now", "at"),
    ("podman container start db", "podman start"), ("systemd-run db", "systemd-run"),
    ("env -C / --unset X ssh db", "ssh"), ("timeout -k 1 .5 ionice -c idle ssh db", "ssh"),
    ("sudo -iu qemu taskset ff systemctl try-restart db", "systemctl try-restart"),
    ("env -S 'ssh db'", "ssh"), ("env -iS'-u A B=c ssh' db", "ssh"), ("env --split='at now'", "at"),
    ("runuser -u root -- ssh db", "ssh"), ("runuser -uroot ssh db", "ssh"),
    ("runuser - root -c 'ssh db'", "ssh"), ("su -c 'sudo ssh db' root", "ssh"),
    ("setpriv --nnp --reuid 7 --regid=7 ssh db", "ssh"), ("flock /run/a -c 'ssh db'", "ssh"),
    ("nsenter -t 1 -m chroot / unshare -n prlimit --core=0 ssh db", "ssh"), ("run0 db", "run0"),
    ("ip netns exec blue ssh db", "ssh"), ("systemd-run --scope -p A=b ssh db", "ssh"),
    ("bash -ec 'exec systemctl start \"$0\"' db", "systemctl start"),
    ("virsh -c qemu:///system start vm", "virsh start"), ("virsh resume vm", "virsh resume"),
    ("virsh domblklist vm", None), ("sh -c 'ssh db cat a | dd of=b'", None), ("su ssh -c id", None),
    ("env -S ''", None), ("sudo -u docker true run", None), ("timeout -s", None),
    ("systemctl status db", None), ("systemd-run --scope db", None), ("env true ssh", None)])
def test_a_command_that_only_asks_a_service_is_refused(cluster, command, asker):
    """There is no daemon, so no command runs, and one that is let through ends with 69."""
    def attempt(verb, *options):
        return cluster.tenure(verb, "vm", "--socket", cluster.folder / "none", "--wait", "0",
                              *options, "--", *shlex.split(command))

    for verb in ["run", "elect"]:
        done = attempt(verb)
        assert done.returncode == (2 if asker else 69)
        assert (f"`{asker}` only asks another process" in done.stderr) == bool(asker)
        assert attempt(verb, "--allow-service").returncode == 69


def test_a_stopped_sibling_is_not_hung_up_on(cluster, hosts):
    """A script that leads a session, as under cron, has a process group that is an orphan."""
    script = """sleep 600 & kill -STOP $!
                until grep -q stopped /proc/$!/status; do sleep 0.01; done
                "$@" && grep State /proc/$!/status; kill -KILL $!"""
    # The command ends once the keeper, its parent, has left the group.
    command = 'while [ "$(cut -d" " -f5 /proc/$PPID/stat)" = "$(cut -d" " -f5 /proc/$$/stat)" ]' \
              "; do sleep 0.01; done"
    done = subprocess.run(
        ["sh", "-c", script, "-", cluster.bin_dir / "tenure", "run", "vm", "--",
         "sh", "-c", command],
        env=hosts[0].environment, start_new_session=True, capture_output=True, text=True,
        timeout=PATIENCE)
    assert "stopped" in done.stdout, done
