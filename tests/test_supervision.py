"""Daemons that are paused, killed or restarted under their holders."""

import signal
import subprocess
import time

from small_cluster import PATIENCE, Host, eventually, running


def test_a_daemon_that_wakes_after_its_expiry_kills_at_once_and_renews_nothing(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    [host] = cluster.join("alpha")
    deaf = host.start_tenure("run", "vm", "--", "sh", "-c", "trap '' TERM INT; echo $$; exec cat")
    guest = cluster.adopt(deaf.stdout.readline())

    host.daemon.send_signal(signal.SIGSTOP)
    time.sleep(6.1)  # The local expiry.
    assert running(guest)
    host.daemon.send_signal(signal.SIGCONT)

    assert deaf.wait(PATIENCE) == -signal.SIGKILL
    eventually(lambda: not running(guest))
    assert host.status()["state"] == "expired"


def test_deleting_the_runtime_files_and_restarting_frees_no_lease(cluster, hosts):
    host, other = hosts
    holder = host.hold("vm")

    def kill_and_tidy(*processes, files):
        for process in processes:
            process.kill()
            process.wait()
        for file in files:
            file.unlink()

    kill_and_tidy(host.daemon, files=host.folder.glob("clients*"))
    host.start_daemon()
    eventually(lambda: host.event("resumed"))
    assert running(holder.command) and not other.gets("vm") and not host.gets("vm")

    # With the feeder goes the proof that the next daemon is the same incarnation.
    kill_and_tidy(host.daemon, host.feeder,
                  files=[*host.folder.glob("clients*"), host.folder / "watchdog"])
    feeder = cluster.start(*host.feeder.args, stdout=subprocess.PIPE)
    assert feeder.stdout.readline() == "ready\n"
    assert host.start_daemon().wait(PATIENCE) == 1
    assert "the watchdog cannot be armed" in host.log()
    assert running(holder.command) and not other.gets("vm")
    assert host.device_state.read_text() == "active\n"


def test_a_busy_watchdog_fails_the_start_before_anything_is_claimed(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    host.device_state.write_text("active\n")
    before = cluster.contents()

    assert host.start_daemon().wait(PATIENCE) == 1
    assert "the watchdog cannot be armed" in host.log() and "running" in host.log()
    assert cluster.contents() == before
