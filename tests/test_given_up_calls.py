"""Calls that are cancelled and clients that are closed leave no lease held by mistake."""

import select
import subprocess
from pathlib import Path

import pytest

from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_restart import kill_daemon, resume
from test_users import paused


def tell(process):
    print(file=process.stdin, flush=True)


def hold_to_release(python, host, count, then):
    """Once told to, it releases with a canceller that is used already. Returns it and a name."""
    holder = python(host, f"""
        leases = client.acquire_all([f"vm-{{n}}".ljust(90, "x") for n in range({count})])
        print(next(iter(leases.generations)))
        input()
        stop = tenure.Canceller()
        stop.cancel()
        try:
            leases.release(canceller=stop)
        except tenure.Cancelled:
            {then}
            print("cancelled")
        input()
        """)
    return holder, holder.stdout.readline().strip()


def cancel_the_release(holder):
    tell(holder)
    assert holder.stdout.readline() == "cancelled\n"


def test_a_cancelled_release_takes_effect_though_the_daemon_was_reloaded_long_ago(hosts, python):
    holder, name = hold_to_release(python, hosts[0], 1, "pass")
    assert hosts[0].tenure("restart").returncode == 0
    cancel_the_release(holder)
    assert hosts[1].gets(name, wait=PATIENCE)


@pytest.mark.parametrize("then", ["pass", "client.close()"])
def test_a_cancelled_release_takes_effect_though_it_is_larger_than_the_socket(hosts, python, then):
    holder, name = hold_to_release(python, hosts[0], 4000, then)
    with paused(hosts[0].daemon):
        cancel_the_release(holder)
    assert hosts[1].gets(name, wait=PATIENCE)


@pytest.mark.parametrize("then", ["pass", "client.close()"])
def test_a_cancelled_release_takes_effect_though_no_daemon_runs(hosts, python, then):
    holder, name = hold_to_release(python, hosts[0], 1, then)
    kill_daemon(hosts[0])
    cancel_the_release(holder)
    resume(hosts[0])
    assert hosts[1].gets(name, wait=PATIENCE)


def with_searches_that_wait_for(file):
    """The words that start a daemon whose searches for writes, which begin at /dev, hang."""
    library = file.with_suffix(".so")
    source = f"""
        #include <fcntl.h>
        #include <string.h>
        #include <sys/stat.h>
        #include <unistd.h>
        int stat(const char* path, struct stat* found) {{
          while (!strcmp(path, "/dev") && access("{file}", F_OK)) usleep(10000);
          return fstatat(AT_FDCWD, path, found, 0);
        }}"""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True,
                   check=True)
    return ["env", f"LD_PRELOAD={library}"]


def test_the_release_of_an_offer_that_is_not_yet_made_waits_through_a_restart(
        cluster, hosts, python):
    written = cluster.folder / "written"
    under = with_searches_that_wait_for(written)
    kill_daemon(hosts[0])
    resume(hosts[0], under=under)
    try:
        holder = python(hosts[0], f"""
            lease = client.acquire("vm")
            print("data", file=(image := open("{cluster.folder}/image", "w")), flush=True)
            stop = tenure.Canceller()
            stop.cancel()
            try:
                lease.offer(canceller=stop)
            except tenure.Cancelled:
                print("releasing")
            lease.release()
            print("released")
            """)
        assert holder.stdout.readline() == "releasing\n"
        assert not hosts[1].gets("vm", wait=1)
        kill_daemon(hosts[0])
        resume(hosts[0], under=under)
        assert not select.select([holder.stdout], [], [], WRONG_RELEASE_SHOWS)[0]
    finally:
        written.touch()
    assert holder.stdout.readline() == "released\n"
    assert hosts[1].gets("vm")


def test_closing_a_client_closes_its_offers_though_it_has_started_a_program(cluster, hosts, python):
    holder = python(hosts[0], """
        print(os.posix_spawn("/bin/sleep", ["sleep", "600"], os.environ))
        client.acquire("vm").offer()
        client.close()
        print()
        """)
    cluster.adopt(holder.stdout.readline())
    holder.wait(PATIENCE)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_cancelled_acquire_leaves_nothing_held_though_its_client_closes_at_once(hosts, python):
    """A client for each call. The cancellation races with the grant, beside some busy clients."""
    alpha, beta = hosts
    caller = python(alpha, """
        import random
        def ask(thread):
            for n in range(150):
                stop = tenure.Canceller()
                threading.Timer(random.uniform(0, 0.006), stop.cancel).start()
                with tenure.Client() as own:
                    try:
                        own.acquire(f"vm-{thread}-{n}", canceller=stop).release()
                    except tenure.Cancelled:
                        pass
        threads = [threading.Thread(target=ask, args=(n,)) for n in range(8)]
        for thread in threads: thread.start()
        for thread in threads: thread.join()
        print()
        input()
        """)
    busy = [python(alpha, f"""
        sys.path.append({str(Path(__file__).parent)!r})
        from small_cluster import RawClient
        raw = RawClient(os.environ["TENURE_SOCKET"])
        while True: raw.socket.sendall(RawClient.frame("cancel", 1) * 100_000)
        """) for _ in range(4)]
    assert caller.stdout.readline() == "\n"
    for each in busy:
        each.kill()
    eventually(lambda: not beta.status()["leases"])
    assert caller.poll() is None
