"""Processes that no holder started write to a slow image in every way, and are killed."""

import random
from concurrent.futures import ThreadPoolExecutor

from qemu.cluster import expect
from san.guest.orphans import BLOCK, WAYS
from san.open_images import VOLUME, make_volumes
from san.rig import IMAGE, ISCSI, LUN_SECTORS, San

ROUNDS = 50
SLOW = 3.0  # Longer than a drain, which would otherwise hide a lease that ends too soon.
FIRST_EXTENT = 1 << 20
UNWRITTEN = b"u" * BLOCK

# Reads are not slow, so the first shows the image as it was at the grant.
TAKE = """tenure run --image {image} --wait 120 -- bash -ec '
look() {{ dd if={image} bs=64k count=1 iflag=direct status=none | md5sum; }}
first=$(look); sleep {seconds}; [[ $first == $(look) ]] || echo late write'"""


def run_rounds(san: San, image: str, offset: int, ways: list[str]) -> None:
    alpha, beta = san.hosts
    alpha.run("modprobe loop")
    san.array.lay("image", f"0 {LUN_SECTORS} delay $disk 0 0 $disk 0 {SLOW * 1000:.0f} $disk 0 0")
    draw = random.Random(1)
    turns = [[way] for way in ways] + [ways]
    with open(san.storage_of("image"), "r+b", 0) as array, ThreadPoolExecutor() as pool:
        for number in range(ROUNDS):
            chosen = turns[number % len(turns)]
            array.seek(offset)
            array.write(UNWRITTEN * len(WAYS))
            alpha.run("rm -f /run/holds /run/go /run/status\n"
                      f"(python3 /share/orphans.py {image} {draw.choice(['success', 'kill'])} "
                      f"{draw.choice([0, draw.uniform(0, 2)])} {' '.join(chosen)} && "
                      "echo ok || echo failed) &> /run/status < /dev/null &\n"
                      "until [[ -e /run/holds || -s /run/status ]]; do sleep 0.1; done")
            taking = pool.submit(beta.run, TAKE.format(image=image, seconds=SLOW + 1))
            said = alpha.run("sleep 1; touch /run/go\n"
                             "until grep -Eqx 'ok|failed' /run/status; do sleep 0.2; done\n"
                             "cat /run/status")
            expect(said.endswith("ok\n"), said)
            expect("late write" not in taking.result(),
                   f"a write landed after the next grant, in round {number}: {chosen}")
            for way in chosen:
                array.seek(offset + WAYS.index(way) * BLOCK)
                expect(array.read(BLOCK) != UNWRITTEN, f"{way} wrote nothing in round {number}")
            print(f"orphans: round {number} on {image} has passed", flush=True)
    for host in san.hosts:
        expect(host.run(f"blockdev --getro {image}") == "0\n", "a flag has stayed")
        host.expect_no_reset()
    san.array.mend("image")


def orphans(san: San) -> str:
    san.boot(ISCSI, watches_image=False)
    san.join_all()
    run_rounds(san, IMAGE, 0, WAYS)
    return f"no write followed the next grant in {ROUNDS} rounds on a map"


def orphans_on_a_volume(san: San) -> str:
    san.boot(ISCSI, watches_image=False)
    san.join_all()
    make_volumes(san)
    run_rounds(san, VOLUME, FIRST_EXTENT, [way for way in WAYS if way != "scsi"])
    return f"no write followed the next grant in {ROUNDS} rounds on a volume"


STORIES = [orphans, orphans_on_a_volume]
