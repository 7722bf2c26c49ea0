"""A change of its definition settles a rescue, whose grant must still wait for its taker."""

from small_cluster import PATIENCE, Host
from test_lost import lose
from test_restart import crash_and_resume


def rescue_and_mark(python, host, name):
    """The host's next `tenure run` of that name presents the rescue."""
    rescuer = python(host, """
        [lease] = [lease for lease in client.lost() if lease.name == sys.argv[1]]
        generation = client.rescue(lease, wait=30)
        client.mark_changing(lease.name, generation)
        print(generation)
        sys.stdin.read()
        """, name)
    rescue = {"TENURE_LEASE": name, "TENURE_RESCUE": str(int(rescuer.stdout.readline()))}
    host.environment = {**host.environment, **rescue}


def test_it_is_taken_with_its_image(cluster, python, tmp_path):
    (image := tmp_path / "vm.img").touch()
    (config := tmp_path / "tenure.toml").write_text(f'[image_names]\n"{tmp_path}" = "pool"\n')
    cluster.format("--renew", "1", "--fence", "10")
    dead, host = Host(cluster, "alpha"), Host(cluster, "beta")
    for each in dead, host:
        each.start_daemon("--config", config)
    assert host.gets("any", wait=PATIENCE)
    dead.hold(image, "--definition", config, "--wait", "30")
    dead.daemon.kill()
    assert host.start_tenure("lost", "--watch").stdout.readline()
    rescue_and_mark(python, host, str(image))
    run = host.tenure("run", image, "--wait", "30", "--", "true")
    assert run.returncode == 0, run.stderr


def test_it_outlasts_a_restart_of_the_daemon(cluster, python, tmp_path):
    host = lose(cluster, tmp_path, "vm")
    rescue_and_mark(python, host, "vm")
    crash_and_resume(host)
    run = host.tenure("run", "vm", "--wait", "30", "--", "true")
    assert run.returncode == 0, run.stderr
