"""A presenter is cut short when it has won the image, and not yet the name."""

import os
import select
import time

import pytest
from small_cluster import PATIENCE, Host, RawClient, eventually
from test_bundles import ADDRESS, IMAGE, OUTDATED
from test_restart import crash_and_resume
from test_users import ALICE, BOB, needs_root, paused


class BugShows(Exception):
    pass


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=BugShows, reason=reason)


def join_on_slow_disks(cluster):
    # On these, each ballot takes long enough to step in before it ends.
    links = [cluster.folder / f"link{n}" for n in range(3)]
    for n, link in enumerate(links):
        cluster.export(cluster.folder / f"slow{n}", "--filter=delay", "--filter=fua", "file",
                       cluster.folder / f"disk{n}", "fuamode=discard", "wdelay=700ms")
        link.symlink_to(f"slow{n}.sock")
    cluster.disks = [f"nbd+unix:///?socket={link}" for link in links]
    beta = Host(cluster, "beta")
    beta.start_daemon()
    eventually(lambda: beta.event("voting"))
    return beta, links


def cut_a_presenter_short(cluster, python, then, user=0):
    cluster.format()
    [alpha] = cluster.join("alpha")
    giver = python(alpha, """
        first_user = os.getuid()
        os.setresuid(int(sys.argv[2]), int(sys.argv[2]), -1)
        with client.acquire("vm", image=sys.argv[1], wait=60) as lease:
            lease.offer()
            os.setresuid(first_user, first_user, -1)  # Its connection regains no rights.
            print(lease.generation)
            victim = int(input())
            while not client.who_holds(["vm"])[0].claimants:
                time.sleep(0.01)
            os.kill(victim, signal.SIGKILL)
            print()
            if input() == "take back":
                try:
                    lease.take_back(wait=60)
                except tenure.Outdated:
                    os._exit(76)
        """, IMAGE, user or os.getuid())
    generation = giver.stdout.readline().strip()
    beta, links = join_on_slow_disks(cluster)
    taker = beta.start_tenure("elect", "vm", "--image", IMAGE, "--take", generation, "--", "true")
    print((beta.daemon if then == "restart" else taker).pid, file=giver.stdin, flush=True)
    assert giver.stdout.readline() == "\n"
    return alpha, beta, giver, taker, links


@pytest.mark.parametrize("then", ["restart", "take back"])
def test_the_offer_can_still_be_taken(cluster, python, then):
    _, beta, giver, taker, links = cut_a_presenter_short(cluster, python, then)
    if then == "restart":
        for server in [each for uri, each in cluster.servers.items() if "slow" in uri]:
            server.kill()
            server.wait()
        for n, link in enumerate(links):
            link.unlink()
            link.symlink_to(f"disk{n}.sock")
        crash_and_resume(beta)
        assert taker.wait(3 * PATIENCE) == 0, taker.stderr.read()
    giver.communicate(then + "\n", timeout=3 * PATIENCE)
    assert giver.returncode == 0


@needs_root
@pytest.mark.parametrize("case", ["user", "cordon"])
def test_so_it_can_by_a_giver_with_fewer_rights_than_the_presenter(cluster, python, case):
    alpha, _, giver, _, _ = cut_a_presenter_short(cluster, python, "take back",
                                                  ALICE if case == "user" else 0)
    eventually(lambda: "offered by beta" in alpha.tenure("who", "--image", IMAGE).stdout)
    assert case == "user" or alpha.tenure("cordon", "alpha").returncode == 0
    giver.communicate("take back\n", timeout=3 * PATIENCE)
    assert giver.returncode == 0


@needs_root
@pytest.mark.parametrize("user", [ALICE, BOB])
def test_of_other_presenters_only_the_givers_user_can(cluster, python, user):
    alpha, *_ = cut_a_presenter_short(cluster, python, "wait", ALICE)
    eventually(lambda: "offered by beta" in alpha.tenure("who", "--image", IMAGE).stdout)
    offer = eventually(lambda: alpha.status("vm")["leases"][0]["holder"])
    presenter = python(alpha, """
        os.setuid(int(sys.argv[1]))
        try:
            client.acquire("vm", image=sys.argv[2], presents=int(sys.argv[3]), wait=60)
        except tenure.Refused:
            os._exit(2)
        os._exit(0)
        """, user, IMAGE, offer["generation"])
    assert presenter.wait(3 * PATIENCE) == (0 if user == ALICE else 2)
    assert user == ALICE or "offered by beta" in alpha.tenure("who", "--image", IMAGE).stdout


def ask_for_the_image(client):
    """Returns its generation, or 0."""
    client.send("acquire", 1, [["", [], 0, False, "", IMAGE]], 0, False, [],
                [[0, ADDRESS, IMAGE, 0, 0, "", 0, "", "", "", ""]])
    return client.receive()[3][0][1]


@open_bug("T726: a relayed offer ends with its host")
def test_the_giver_can_take_it_back_if_the_presenters_host_then_dies(cluster, python):
    alpha, beta, giver, _, _ = cut_a_presenter_short(cluster, python, "take back")
    eventually(lambda: "offered by beta" in alpha.tenure("who", "--image", IMAGE).stdout)
    eventually(lambda: "offered by alpha" in alpha.tenure("who", "vm").stdout)
    beta.daemon.kill()
    deadline = time.monotonic() + 5 * PATIENCE
    while "offered by beta" in alpha.tenure("who", "--image", IMAGE).stdout:
        assert time.monotonic() < deadline
        time.sleep(0.5)
    giver.communicate("take back\n", timeout=3 * PATIENCE)
    if giver.returncode == OUTDATED:
        raise BugShows
    assert giver.returncode == 0


def test_the_image_is_free_once_the_giver_has_closed_its_offer(cluster, python):
    alpha, beta, giver, _, _ = cut_a_presenter_short(cluster, python, "close")
    eventually(lambda: "offered by beta" in alpha.tenure("who", "--image", IMAGE).stdout)
    with paused(beta.daemon):
        print("close", file=giver.stdin, flush=True)
        eventually(lambda: "offered by alpha" not in alpha.tenure("who", "vm").stdout)
    assert giver.wait(2 * PATIENCE) == 0
    assert ask_for_the_image(RawClient(alpha.socket))


def test_a_waiter_for_a_name_follows_the_images_last_holder(cluster):
    cluster.format()
    [alpha] = cluster.join("alpha")
    reader = alpha.hold("--shared", "meta")
    beta, _ = join_on_slow_disks(cluster)
    waiter = beta.start_tenure("elect", "meta", "--image", IMAGE, "--", "printenv",
                               "TENURE_TERM")
    cluster.disks = [uri for uri in cluster.servers if "slow" not in uri]
    deadline = time.monotonic() + 5 * PATIENCE
    while '"waiting"' not in cluster.tenure("dump", "--json", *cluster.disks).stdout:
        assert time.monotonic() < deadline
        time.sleep(0.5)
    writer = RawClient(alpha.socket)
    writer.acquire("so that its next grant is quick")
    reader.stdin.close()
    # If it is free, the image is taken and released for each generation of the name's claim.
    earlier = 0
    while not select.select([waiter.stdout], [], [], 0)[0]:
        name = alpha.status("meta")["leases"][0]
        assert time.monotonic() < deadline + 2 * PATIENCE
        is_claimed_anew = any(each["generation"] > earlier for each in name["claimants"])
        if is_claimed_anew and (generation := ask_for_the_image(writer)):
            earlier = generation
            writer.send("release", 2, [IMAGE], True)
            assert writer.receive() == ["done", 2, None]
    assert int(waiter.stdout.readline()) > earlier > 0
