"""Leases that are asked for by an image's path, while another holder has that image."""

import json
import re

import pytest
from small_cluster import PATIENCE, Host, eventually
from test_bundles import attempt, await_waiter, offer
from test_users import paused


@pytest.fixture
def pool(cluster):
    """A folder of images that both hosts reach."""
    folder = cluster.folder / "pool"
    folder.mkdir()
    for name in "old", "new":
        (folder / name).touch()
    (folder / "current").symlink_to("old")
    return folder


@pytest.fixture
def hosts(cluster, pool):
    cluster.format()
    (cluster.folder / "tenure.toml").write_text(f'[image_names]\n"{pool}" = "pool"\n')
    both = [Host(cluster, name) for name in ("alpha", "beta")]
    for host in both:
        host.start_daemon("--config", cluster.folder / "tenure.toml")
    for host in both:
        eventually(lambda: host.event("voting"))
    return both


def test_a_waiter_for_an_image_does_not_hold_its_name(hosts, pool):
    """It would pass for the leader, and later write under a generation from before its wait."""
    alpha, beta = hosts
    image = pool / "old"
    reader = alpha.hold("--shared-image", image)
    waiter = beta.start_tenure("run", image, "--wait", "forever", "--", "sh", "-c",
                               "echo $TENURE_GENERATION")
    await_waiter(beta)
    assert json.loads(alpha.tenure("who", "--json", image).stdout)["state"] == "shared"
    meanwhile = int(beta.tenure("run", "other", "--", "printenv", "TENURE_GENERATION").stdout)
    reader.stdin.close()
    assert int(waiter.stdout.readline()) > meanwhile


def test_nor_does_it_keep_the_image_from_a_holder_of_the_name(hosts, pool, python):
    alpha, beta = hosts
    program = python(alpha, """
        with client.acquire("Boss"):
            print(); input()
            client.acquire(image=sys.argv[1], wait=30).release()
        """, pool / "old")
    program.stdout.readline()
    waiter = beta.start_tenure("elect", "Boss", "--image", pool / "old", "--", "true")
    assert "waiting" in waiter.stderr.readline()
    eventually(lambda: "tenure_leases_waiting 1" in beta.tenure("metrics").stdout)
    program.communicate("\n", timeout=2 * PATIENCE)
    assert program.returncode == 0 and waiter.wait(PATIENCE) == 0


@pytest.mark.parametrize("call", ["acquire_all", "acquire_each"])
def test_a_waiter_gets_the_image_that_its_path_leads_to_by_then(hosts, pool, python, call):
    alpha, beta = hosts
    mover = alpha.hold("--shared-image", pool / "current")
    program = python(beta, f"""
        leases = client.{call}(["a", tenure.Request(image=sys.argv[1]), "b"], wait=60)
        print(*leases.generations); input()
        leases.release()
        print(); input()
        """, pool / "current")
    await_waiter(beta)
    (pool / "current").unlink()
    (pool / "current").symlink_to("new")
    mover.stdin.close()
    assert program.stdout.readline() == f"a {pool}/current b\n"
    assert not alpha.gets(pool / "new") and alpha.gets(pool / "old", wait=PATIENCE)
    print(file=program.stdin, flush=True)
    eventually(lambda: not alpha.status()["leases"])


@pytest.mark.parametrize("way", [["--image"], []], ids=["image", "named"])
def test_a_file_is_handed_over_with_its_aliases(hosts, pool, way):
    alpha, beta = hosts
    generation, giver = offer(alpha, *way, pool / "old")
    assert attempt(beta, *way, pool / "old", "--take", generation, "--wait", "20") == 0
    assert giver.wait(PATIENCE) == 0


def test_so_is_one_that_was_offered_with_a_name(hosts, pool):
    alpha, beta = hosts
    offer(alpha, pool / "old")
    holder = json.loads(beta.tenure("who", "--json", "--image", pool / "old").stdout)["holder"]
    assert attempt(beta, "--image", pool / "current", "--take", str(holder["generation"]),
                   "--wait", "20") == 0


def test_status_and_watches_show_the_holder_of_a_paths_image(hosts, pool, python):
    alpha, beta = hosts
    holder = alpha.hold("--image", pool / "old")
    assert beta.status(pool / "old")["leases"][0]["state"] in ("claimed", "held")
    program = python(beta, """
        leader = client.leader(sys.argv[1])
        assert client.next_leader(sys.argv[1], None, wait=30).generation == leader.generation
        try:
            sys.exit(f"news: {client.next_leader(sys.argv[1], leader, wait=0)}")
        except tenure.Timeout:
            print("no news")
        assert client.next_leader(sys.argv[1], leader, wait=30) is None
        """, pool / "old")
    assert program.stdout.readline() == "no news\n"
    holder.stdin.close()
    assert program.wait(PATIENCE) == 0


def test_a_name_is_refused_if_its_image_is_missing(hosts):
    """K724. Another host may have that image, as when a volume is active only there."""
    done = hosts[0].tenure("elect", "job", "--image", "missing.img", "--", "true")
    assert done.returncode == 2 and "finds no block device or file" in done.stderr


def test_status_and_refusals_show_the_generation_that_a_files_holder_has(hosts, pool):
    """The order of a file's two leases goes by a hash, so it takes several files."""
    alpha, beta = hosts
    for number in range(8):
        (image := pool / str(number)).touch()
        holder = alpha.start_tenure("run", "--image", image, "--wait", "60", "--", "sh", "-c",
                                    "echo $TENURE_GENERATION; exec cat")
        granted = holder.stdout.readline().strip()

        def shown_by(*words):
            done = beta.tenure(*words)
            lines = [line for line in (done.stdout + done.stderr).split("\n") if str(image) in line]
            return re.findall(r"generation (\d+)", "".join(lines))

        eventually(lambda: shown_by("status", "--all") == [granted])
        eventually(lambda: shown_by("run", "--image", image, "--", "true") == [granted])


def test_so_does_a_refusal_by_its_sharer(hosts, pool):
    alpha, beta = hosts
    holder = alpha.start_tenure("run", "--shared-image", pool / "old", "--wait", "60", "--",
                                "sh", "-c", "echo $TENURE_GENERATION; exec cat")
    granted = holder.stdout.readline().strip()
    eventually(lambda: f"generation {granted})"
               in beta.tenure("run", "--image", pool / "old", "--", "true").stderr)


def test_and_the_status_of_a_file_that_is_on_offer(hosts, pool):
    giver = hosts[0].start_tenure("run", "--image", pool / "old", "--wait", "60", "--offer",
                                  "forever", "--", "true")
    told = next(line for line in giver.stderr if "--take" in line)
    status = eventually(lambda: "on offer" in (seen := hosts[1].tenure("status").stdout) and seen)
    assert re.findall(r"generation (\d+)", status) == re.findall(r"--take (\d+)", told)


def hold_and_tell(host, option, image):
    holder = host.start_tenure("run", option, image, "--wait", "60", "--", "sh", "-c",
                               "echo $TENURE_GENERATION; read _; false")
    return holder, holder.stdout.readline().strip()


def test_or_is_draining(cluster, hosts, pool):
    holder, granted = hold_and_tell(hosts[0], "--image", pool / "old")
    with paused(cluster.servers[cluster.disks[2]]):
        holder.stdin.close()
        status = eventually(
            lambda: (seen := hosts[1].tenure("status").stdout).count("draining: ") == 2 and seen,
            4 * PATIENCE)
    assert re.findall(r"generation (\d+)", status) == [granted]


@pytest.mark.parametrize("option", ["--image", "--shared-image"])
def test_a_file_that_has_taken_a_held_ones_path_shows_no_generation(hosts, pool, option):
    hold_and_tell(hosts[0], option, pool / "old")
    eventually(lambda: hosts[1].status(pool / "old")["leases"][0]["state"] in ("held", "shared"))
    (pool / "new").replace(pool / "old")
    for words in ["who", "--image", pool / "old"], ["run", "--image", pool / "old", "--", "true"]:
        done = hosts[1].tenure(*words)
        assert "alpha" in (said := done.stdout + done.stderr) and "generation" not in said, said


def test_a_name_that_drains_does_not_hide_its_images_holder(cluster, hosts, pool):
    """A101. The image's own lease waits for no disk, as its holder has only read it."""
    alpha, beta = hosts
    image = pool / "old"
    failed = alpha.start_tenure("run", image, "--image-disk", "0", "--wait", "60", "--", "sh", "-c",
                                "echo; read _; false")
    assert failed.stdout.readline()
    with paused(cluster.servers[cluster.disks[0]]):
        failed.stdin.close()
        eventually(lambda: "drain" in beta.tenure("who", image).stdout)
        alpha.hold("--image", image, "--image-disk", "none", "--wait", "20")
        eventually(lambda: beta.status(image)["leases"][0]["state"] == "held", 10)
