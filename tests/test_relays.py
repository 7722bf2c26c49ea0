"""A presenter is cut short when it has won the image, and not yet the name."""

import pytest
from small_cluster import PATIENCE, Host, eventually
from test_bundles import IMAGE
from test_restart import crash_and_resume


@pytest.mark.parametrize("then", ["restart", "take back"])
def test_the_offer_can_still_be_taken(cluster, python, then):
    cluster.format()
    [alpha] = cluster.join("alpha")
    giver = python(alpha, """
        with client.acquire("vm", image=sys.argv[1], wait=60) as lease:
            lease.offer()
            print(lease.generation)
            victim = int(input())
            while not client.who_holds(["vm"])[0].claimants:
                time.sleep(0.01)
            os.kill(victim, signal.SIGKILL)
            print()
            if input() == "take back":
                lease.take_back(wait=60)
        """, IMAGE)
    generation = giver.stdout.readline().strip()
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
    taker = beta.start_tenure("elect", "vm", "--image", IMAGE, "--take", generation, "--", "true")
    print((beta.daemon if then == "restart" else taker).pid, file=giver.stdin, flush=True)
    assert giver.stdout.readline() == "\n"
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
