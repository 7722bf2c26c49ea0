"""Hosts that spell an image differently have its identity in common, and not its aliases."""

import fcntl
import hashlib
import select
import time

import pytest
from small_cluster import PATIENCE, RawClient, eventually
from test_bundles import attempt, await_waiter, offer
from test_lost import lose
from test_restart import crash_and_resume

# A call's leases are ordered by their digests, so one image would not meet each order.
EXPORTS = [f"vm{n}" for n in range(4)]
FILE = 2  # As in Location::Kind.


def lease_of(identity):
    return "__LIBVIRT__IMAGES__/" + hashlib.md5(identity.encode()).hexdigest()


def spellings(export):
    return (f"nbd://{server}/{export}" for server in ("filer.example", "filer2.example"))


@pytest.mark.parametrize("export", EXPORTS)
def test_a_waiter_keeps_no_part_of_an_image(hosts, export):
    alpha, beta = hosts
    one, other = spellings(export)
    generation, giver = offer(alpha, "--image", one)
    beta.start_tenure("run", "--image", other, "--wait", "forever", "--", "cat").stderr.readline()
    eventually(lambda: "tenure_leases_waiting 0" not in beta.tenure("metrics").stdout)
    assert attempt(alpha, "--image", other, "--take", generation, "--wait", "20") == 0
    assert giver.wait(PATIENCE) == 0


@pytest.mark.parametrize("export", EXPORTS)
def test_its_generation_is_from_after_its_wait(hosts, export):
    """Only the alias is in the way, as under a host of 0.4.0."""
    alpha, beta = hosts
    image, _ = spellings(export)
    reader = alpha.hold("--shared", lease_of(image))
    waiter = beta.start_tenure("run", "--image", image, "--wait", "forever", "--", "printenv",
                               "TENURE_GENERATION")
    await_waiter(beta)
    meanwhile = int(beta.tenure("run", "other", "--", "printenv", "TENURE_GENERATION").stdout)
    reader.stdin.close()
    assert int(waiter.stdout.readline()) > meanwhile


def test_an_offer_of_only_the_alias_can_be_taken(hosts):
    """A holder from before an upgrade has no more."""
    alpha, beta = hosts
    image, _ = spellings("vm")
    generation, _ = offer(alpha, lease_of(image))
    generation, _ = offer(beta, "--image", image, "--take", generation)
    assert attempt(alpha, "--image", image, "--take", generation, "--wait", "20") == 0


def test_an_image_is_lost_no_more_once_it_is_granted_by_another_spelling(cluster):
    cluster.format("--timers", "fast")
    alpha, beta = cluster.join("alpha", "beta")
    one, other = spellings("vm")
    alpha.hold("--image", one)
    (cluster.folder / "guest").write_text("Once this is saved, so is all that the host holds.")
    alpha.hold("guest", "--definition", cluster.folder / "guest")
    alpha.daemon.kill()
    assert attempt(beta, "--image", other, "--wait", "55") == 0
    listed = beta.tenure("lost")
    assert "guest" in listed.stdout
    assert listed.stdout.count("lost by") == 1


def test_a_client_shares_one_image_under_one_name(hosts, python):
    """A release could not say which image it meant."""
    program = python(hosts[0], """
        client.acquire("backups", image="rbd://pool/a", shared=True)
        client.acquire("backups", image="rbd://pool/a", shared=True)
        try:
            client.acquire("backups", image="rbd://pool/b", shared=True).release()
        except tenure.Refused as error:
            assert "another image" in str(error)
        tenure.Client(sys.argv[1]).acquire(image="rbd://pool/b", wait=20)
        """, hosts[1].socket)
    assert program.wait(2 * PATIENCE) == 0


@pytest.mark.parametrize("image", ["rbd:pool/vm", "nbd:filer.example:10809:exportname=vm"])
def test_a_name_does_not_guard_an_image_in_qemus_old_spelling(hosts, image):
    done = hosts[0].tenure("elect", "job", "--image", image, "--", "true")
    assert done.returncode == 2, done.stderr


@pytest.mark.parametrize("export", EXPORTS)
def test_a_writer_gets_into_the_line_that_every_reader_sees(hosts, export):
    alpha, beta = hosts
    one, other = spellings(export)
    alpha.hold("--shared-image", other)
    first = alpha.hold("--shared", lease_of(one))
    beta.start_tenure("run", "--image", one, "--wait", "forever", "--", "true")
    await_waiter(beta)
    second = beta.start_tenure("run", "--shared", lease_of(one), "--wait", "forever", "--", "sh",
                               "-c", "echo >&2; exec cat")
    second.stderr.readline()  # It has the alias, or is next in line for it.
    first.stdin.close()
    eventually(lambda: attempt(alpha, "--shared-image", other) == 75)


def test_a_candidate_that_lacks_its_image_is_never_shown_as_leader(hosts):
    alpha, beta = hosts
    reader = alpha.hold("--shared", "meta")
    beta.start_tenure("elect", "meta", "--image", "rbd://pool/vm", "--value", "beta:80", "--",
                      "true")
    await_waiter(beta)
    alpha.hold("--image", "rbd://pool/vm", "--wait", str(PATIENCE))
    watcher = RawClient(beta.socket)
    watcher.send("watch", 1, "meta", 0, "", True)
    assert watcher.receive()[0] == "done"
    watcher.send("watch", 2, "meta", 0, "")
    watcher.sync()
    reader.stdin.close()
    assert not select.select([watcher.socket], [], [], PATIENCE)[0]


@pytest.mark.parametrize("export", EXPORTS)
def test_an_images_generation_is_from_after_its_alias_was_won(hosts, export):
    """Until then, a host that has only the alias can write."""
    image, _ = spellings(export)
    holder = hosts[0].start_tenure("run", "--image", image, "--", "sh", "-c",
                                   "echo $TENURE_GENERATION; exec cat")
    generation = int(holder.stdout.readline())
    alias = eventually(lambda: hosts[0].status(lease_of(image))["leases"][0]["holder"])
    assert generation > alias["generation"]


@pytest.mark.parametrize("kind", ["nfs4", "ceph"])
def test_a_file_is_refused_if_only_its_alias_is_known(hosts, kind):
    """The library of 0.4.0 sends no handle."""
    client = RawClient(hosts[0].socket)

    def error_with(*handle):
        file = [0, FILE, "/pool/vm", 0, 0, "/pool/vm", 17, "filer:/pool", "/pool", kind, ""]
        client.send("acquire", 1, [["", [], 0, False, "", "/pool/vm"]], PATIENCE * 10**6, False, [],
                    [[*file, *handle]])
        return client.receive()[3][0][2]

    assert "Link the program" in str(error_with())
    assert error_with("0123") is None


def test_a_rescued_names_generation_follows_its_images_last_holder(cluster, python, tmp_path):
    program = python(lose(cluster, tmp_path, "db"), """
        client.rescue(client.lost()[0], wait=30)
        for name in "", "db":
            with client.acquire(name, image="rbd://pool/db", wait=30) as lease:
                print(lease.generation)
        """)
    earlier, later = map(int, program.communicate(timeout=3 * PATIENCE)[0].split())
    assert later > earlier


def test_a_rescuer_knows_a_taker_with_an_image_by_the_rescues_generation(cluster, python, tmp_path):
    host = lose(cluster, tmp_path, "db")
    with open(f"{host.socket}.rescues", "w") as marks:
        program = python(host, """
            rescue = client.rescue(client.lost()[0], wait=30)
            with client.acquire("db", image="rbd://pool/db", presents=rescue, wait=30) as lease:
                print(rescue, lease.generation); input()
                client.settle("db", rescue)
                assert client.definition("db", rescue) == client.definition("db", lease.generation)
            """)
        rescue, taken = map(int, program.stdout.readline().split())
        assert taken > rescue
        with pytest.raises(BlockingIOError):  # This is how tenure-ha sees that the guest runs.
            fcntl.lockf(marks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, rescue)
    crash_and_resume(host)
    program.communicate("\n", timeout=3 * PATIENCE)
    assert program.returncode == 0


def test_a_late_take_back_of_an_image_is_outdated(hosts, python):
    image, _ = spellings("vm")
    program = python(hosts[0], """
        lease = client.acquire(image=sys.argv[1], wait=30)
        lease.offer()
        taker = tenure.Client(sys.argv[2])
        taken = taker.acquire(image=sys.argv[1], presents=lease.generation, wait=30)
        print(); input()
        try:
            lease.take_back()
        except tenure.Outdated:
            os._exit(76)
        """, image, hosts[1].socket)
    assert program.stdout.readline()
    time.sleep(PATIENCE)  # Nothing shows when the giver's daemon drops the alias.
    program.communicate("\n", timeout=PATIENCE)
    assert program.returncode == 76
