"""One thread's path hangs, as on a file server that is down. The client's other threads go on."""

import os

import pytest
from small_cluster import PATIENCE
from test_image_paths import hosts, pool  # noqa: F401

# flake8: noqa: F811


@pytest.mark.parametrize("call", ["acquire(image=image, wait=60)", "who_holds_images([image])",
                                  "next_leader(image, seen)"])
def test_a_lookup_holds_up_no_other_thread(cluster, hosts, pool, python, call):
    # Each lookup reads the table of mounts, and this one ends only when its writer closes it.
    root = cluster.folder / "root"
    (root / "proc/self").mkdir(parents=True)
    os.mkfifo(root / "proc/self/mounts")
    program = python(hosts[0], f"""
        from concurrent.futures import ThreadPoolExecutor
        image, os.environ["TENURE_LIBVIRT_ROOT"] = sys.argv[1:]
        table = sys.argv[2] + "/proc/self/mounts"
        client.campaign("meta")
        seen = client.leader("meta")
        answer = ThreadPoolExecutor().submit(lambda: client.{call})
        lookups = 0
        while not answer.done():
            try:
                held_up = os.open(table, os.O_WRONLY | os.O_NONBLOCK)
            except OSError:
                client.who_holds(["meta"])  # So that this thread may be the one to read the grant.
                continue
            lookups += 1
            client.acquire("other", wait=60).release()
            os.mkfifo(table + ".next")
            os.replace(table + ".next", table)
            os.close(held_up)
        answer.result()
        print(lookups)
        """, pool / "old", root)
    assert int(program.communicate(timeout=2 * PATIENCE)[0]) == (2 if "acquire" in call else 1)
