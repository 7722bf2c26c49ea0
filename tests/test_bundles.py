"""A lease that stands for an image ends only its own grants, and takes only what was offered."""

import json

import pytest
from shared_luns import join_lun_hosts, lun_hosts  # noqa: F401
from small_cluster import PATIENCE, eventually
from test_libvirt_library import library_path  # noqa: F401
from test_restart import crash_and_resume
from test_users import ALICE, User, join, needs_root

# flake8: noqa: F811

BUSY, OUTDATED, REFUSED = 75, 76, 2
IMAGE = "rbd://pool/vm"
ADDRESS = 3  # The kind of a network disk's location.


def located(index, file='""'):
    """The source of a raw request's location of IMAGE."""
    return f"[[{index}, {ADDRESS}, '{IMAGE}', 0, 0, {file}, 0, '', '', '', '']]"


def attempt(host, *words):
    done = host.tenure("run", *words, "--", "true")
    print(done.stderr, end="")
    return done.returncode


def offer(host, *words):
    """Returns the generation, and the `tenure run` that waits for it to be taken."""
    giver = host.start_tenure("run", *words, "--wait", str(PATIENCE), "--offer", "forever", "--",
                              "true")
    return next(line for line in giver.stderr if "offering" in line).split()[-1], giver


def generation_of_image(host):
    return str(json.loads(host.tenure("who", "--json", "--image", IMAGE).stdout)
               ["holder"]["generation"])


def await_waiter(host):
    """Returns once the disks show a writer in line."""
    eventually(lambda: '"waiting"' in host.cluster.tenure("dump", "--json",
                                                          *host.cluster.disks).stdout)


def start_waiter(host, *words):
    waiter = host.start_tenure("run", *words, "--wait", "forever", "--", "true")
    await_waiter(host)
    return waiter


def test_a_call_may_not_know_two_leases_by_one_name(hosts):
    alpha, beta = hosts
    alpha.hold("--shared-image", IMAGE, "--wait", str(PATIENCE))
    status = attempt(alpha, "--shared", IMAGE, "--shared-image", IMAGE)
    assert attempt(beta, "--image", IMAGE, "--wait", "4") == BUSY
    assert status == REFUSED and beta.gets(IMAGE)


@pytest.mark.parametrize("restart", [False, True])
def test_an_offer_whose_image_has_moved_on_is_outdated(hosts, restart):
    alpha, beta = hosts
    giver = alpha.start_tenure("elect", "vm", "--image", IMAGE, "--offer", "forever", "--", "true")
    term = next(line for line in giver.stderr if "offering" in line).split()[-1]
    if restart:
        crash_and_resume(alpha)
    assert attempt(beta, "--image", IMAGE, "--take", generation_of_image(beta), "-w", "30") == 0
    late = beta.tenure("elect", "vm", "--image", IMAGE, "--take", term, "-w", "30", "--", "true")
    assert late.returncode == OUTDATED, late.stderr


def test_a_presenter_takes_no_image_that_was_offered_apart(hosts):
    alpha, beta = hosts
    term, _ = offer(alpha, "boss")
    generation, giver = offer(alpha, "--image", IMAGE)
    thief = beta.tenure("elect", "boss", "--image", IMAGE, "--take", term, "-w", "2", "--", "true")
    assert thief.returncode == BUSY, thief.stderr
    assert attempt(beta, "--image", IMAGE, "--take", generation, "-w", "30") == 0
    assert giver.wait(PATIENCE) == 0


@needs_root
def test_a_take_back_gives_no_right_to_anothers_offer(cluster):
    cluster.format()
    host = join(cluster, "alpha")
    generation, _ = offer(host, "--image", IMAGE)
    alice = User(host, ALICE)
    own = int(alice("client.acquire('mine')"))
    alice("call('offer', 2, ['mine'])")
    assert alice(f"call('acquire', 3, [['mine', None, {own}, False, '', '{IMAGE}']], 0, False, [],"
                 f" {located(0)})[3][0][1]") == "0\n"
    assert attempt(host, "--image", IMAGE, "--take", generation) == 0


@needs_root
@pytest.mark.parametrize("way", ["--image", "--shared-image"])
def test_a_waiter_for_the_whole_does_not_stop_a_parts_handover(lun_hosts, way):
    alpha, beta = lun_hosts
    generation, giver = offer(alpha, "--image", alpha.parts[1])
    waiter = start_waiter(beta, way, beta.lun)
    assert beta.attempt("--image", beta.parts[1], "--take", generation, "-w", "20") == 0
    assert giver.wait(PATIENCE) == 0 and waiter.wait(PATIENCE) == 0


@needs_root
def test_nor_a_take_back_on_another_host(lun_hosts, python):
    alpha, beta = lun_hosts
    program = python(alpha, """
        with client.acquire(image=sys.argv[1], wait=30) as lease:
            lease.offer()
            print(); input()
            lease.take_back(wait=20)
        """, alpha.parts[1])
    assert program.stdout.readline() == "\n"
    waiter = start_waiter(beta, "--image", beta.lun)
    program.communicate("\n", timeout=2 * PATIENCE)
    assert program.returncode == 0 and waiter.wait(PATIENCE) == 0


def test_a_presenter_of_a_share_overtakes_only_for_its_givers_image(hosts, python):
    alpha, beta = hosts
    program = python(alpha, """
        lease = client.acquire("base", image=sys.argv[1], shared=True, wait=30)
        lease.offer()
        print(); input()
        taker = tenure.Client()
        taker.acquire("base", image=sys.argv[1], shared=True, presents=lease.generation, wait=20)
        other = tenure.Client(sys.argv[2]).acquire("other", shared=True, wait=30)
        other.offer()
        try:
            taker.acquire("other", image=sys.argv[1], shared=True, presents=other.generation)
            sys.exit("granted")
        except tenure.Busy:
            pass
        """, IMAGE, beta.socket)
    assert program.stdout.readline() == "\n"
    start_waiter(beta, "--image", IMAGE)
    program.communicate("\n", timeout=2 * PATIENCE)
    assert program.returncode == 0


@needs_root
def test_a_call_does_not_wait_for_itself(lun_hosts):
    alpha, _ = lun_hosts
    assert alpha.attempt(alpha.parts[1], "--shared", alpha.lun, "--wait", "2") == REFUSED


@needs_root
def test_a_taken_offer_keeps_no_share_of_its_lun(lun_hosts, python):
    alpha, beta = lun_hosts
    program = python(alpha, """
        lease = client.acquire(image=sys.argv[1], wait=30)
        lease.offer()
        print(lease.generation); input()
        """, alpha.parts[1])
    generation = program.stdout.readline().strip()
    crash_and_resume(alpha)
    assert beta.attempt("--image", beta.parts[1], "--take", generation, "-w", "30") == 0
    assert beta.attempt("--image", beta.lun, "--wait", "40") == 0


@needs_root
def test_a_waiter_gets_the_volume_that_has_its_devices_number_by_then(lun_hosts):
    alpha, beta = lun_hosts
    reader = alpha.hold("--shared-image", alpha.volume)
    waiter = beta.start_tenure("run", "--image", beta.volume, "--wait", "forever", "--", "sh", "-c",
                               "echo; exec cat")
    await_waiter(beta)
    assert beta.attempt("--image", beta.volume, "--wait", "1") == BUSY
    (beta.libvirtd.root / "sys/block/dm-0/dm/uuid").write_text("LVM-vm18\n")
    reader.stdin.close()
    assert waiter.stdout.readline() == "\n"
    assert beta.attempt("--image", beta.volume) == BUSY
