"""tenure.toml, as the three programs read it."""

import json
import os
import subprocess

import pytest
from small_cluster import PATIENCE, Host, eventually
from test_maintenance import QUICK

PROGRAMS = [["tenured"], ["tenure-watchdog"], ["tenure", "leave"]]


def settings(host, **more):
    path = host.folder / "tenure.toml"
    keys = {"disks": host.cluster.disks, "socket": str(host.socket),
            "watchdog.socket": str(host.folder / "watchdog"), **more}
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items()))
    return path


def start(host, *options):
    host.cluster.start(host.cluster.bin_dir / "tenured", "--events", host.folder / "events",
                       *options)
    eventually(lambda: host.event("voting"))


def test_the_file_alone_runs_a_host(cluster):
    cluster.format()
    host = Host(cluster, "unused")
    path = settings(host, name="from-file", host_id=3)
    start(host, "--config", path)
    environment = {**os.environ, "TENURE_CONFIG": str(path)}
    status = json.loads(cluster.tenure("status", "--json", env=environment).stdout)
    assert (status["host_name"], status["host_id"]) == ("from-file", 3)


def test_a_host_whose_queues_exceed_the_bound_joins_only_once_that_is_raised(cluster):
    cluster.format(*QUICK, "--queue", "300")
    host = Host(cluster, "unused")
    path = settings(host, uncounted_queue=400)
    refused = subprocess.run([cluster.bin_dir / "tenured", "--config", path], text=True,
                             capture_output=True, timeout=PATIENCE)
    assert refused.returncode != 0 and "tenure maintain --queue 512" in refused.stderr
    assert "but a takeover outlasts only 300" in cluster.tenure("doctor", "--config", path).stdout

    assert cluster.tenure("maintain", "--config", path, "--queue", "255").returncode == 2
    raised = cluster.tenure("maintain", "--config", path, "--queue", "512")
    assert "512 requests in flight" in raised.stdout
    start(host, "--config", path)


def test_options_win_wherever_they_stand(cluster):
    cluster.format()
    host = Host(cluster, "unused")
    path = settings(host, name="from-file", host_id=3, disks=["/no/such/disk"],
                    socket=str(host.folder / "unused"))
    start(host, "--name", "from-option", *cluster.disks, "--config", path, "--host-id", 2,
          "--socket", host.socket)
    # TENURE_SOCKET wins over the file too.
    status = json.loads(cluster.tenure("status", "--json", "--config", path,
                                       env=host.environment).stdout)
    assert (status["host_name"], status["host_id"]) == ("from-option", 2)


@pytest.mark.parametrize("words", PROGRAMS, ids=" ".join)
def test_a_typo_is_refused_with_its_line_but_help_still_works(bin_dir, tmp_path, words):
    path = tmp_path / "tenure.toml"
    path.write_text(f'socket = "{tmp_path}/s"\n[watchdog]\ndevcie = "{tmp_path}/device"\n')
    command = [bin_dir / words[0], *words[1:], "--config", path]
    refused = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert refused.returncode != 0
    assert f'{path}:3: unknown key "watchdog.devcie"' in refused.stderr
    assert "--config" in subprocess.check_output([*command, "--help"], text=True)


def test_programs_in_a_build_folder_read_the_file_beside_them(bin_dir, tmp_path):
    assert all(line.startswith("#") for line in (bin_dir / "tenure.toml").read_text().splitlines())
    subprocess.run(["cp", bin_dir / "tenured", tmp_path], check=True)
    (tmp_path / "tenure.toml").write_text("beside = 1\n")
    refused = subprocess.run([tmp_path / "tenured"], capture_output=True, text=True, timeout=30)
    assert 'unknown key "beside"' in refused.stderr


def test_a_reload_applies_each_setting_or_says_that_it_has_not(cluster):
    cluster.format()
    host = Host(cluster, "unused")
    first = {"name": "first", "host_id": 3, "watchdog.device": "/dev/null"}
    start(host, "--config", settings(host, **first))

    def reload(**changes):
        settings(host, **{**first, **changes})
        done = host.tenure("restart")
        assert done.returncode == 0, done.stderr
        return done.stdout

    assert "Not applied" not in reload(log_level="debug", **{'image_disks."/dev/c/"': [2]})
    host.hold("/dev/c/vm")
    eventually(lambda: host.status("/dev/c/vm")["leases"][0]["image_disks"] == [2])

    for change, words in [({"name": "second"}, 'name is "second", but stays "first"'),
                          ({"host_id": 2}, "host_id is 2, but stays 3"),
                          ({"socket_group": "no such group"}, "there is no such group"),
                          ({"watchdog.device": "/dev/zero"}, 'device = "/dev/zero"'),
                          ({"watchdog.allow_softdog": True}, "allow_softdog = true")]:
        assert words in reload(**change)
        status = host.status()
        assert (status["host_name"], status["host_id"]) == ("first", 3)
        assert [words in setting for setting in status["unapplied_settings"]] == [True]
    assert words in host.tenure("status").stdout and words in host.tenure("doctor").stdout
    assert "Not applied" not in reload()
