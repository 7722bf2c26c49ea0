"""The end of a scope, or a failure, frees a lease only once what was started under it has ended."""

import inspect
import subprocess
import sys

import pytest
from conftest import ROOT
from small_cluster import PATIENCE, eventually, running
from test_escapes import needs_cgroups
from test_holders import assert_held_until_killed
from test_users import paused

# Each writer runs until its input closes. `kept` looks from the other host, and then ends it.
PRELUDE = """
import subprocess
from contextlib import suppress
from small_cluster import eventually
other = tenure.Client(sys.argv[1])
def writer():
    return subprocess.Popen(["cat"], stdin=subprocess.PIPE)
def orphan():
    shell = subprocess.Popen(["sh", "-c", "exec 3<&0; cat <&3 & exit"],
                             stdin=subprocess.PIPE)
    shell.wait()
    return shell
def free(name): return other.who_holds([name])[0].free
def kept(name, process):
    [state] = client.who_holds([name])
    assert "which its holder started" in state.waits_for and not free(name), state
    process.stdin.close()
    other.acquire(name, wait=60).release()
    process.wait()
"""


def start(python, hosts, code):
    prelude = f"sys.path.append({str(ROOT / 'tests')!r})" + PRELUDE
    return python(hosts[0], prelude + inspect.cleandoc(code), hosts[1].socket)


def check(python, hosts, code):
    assert start(python, hosts, code).wait(3 * PATIENCE) == 0


@pytest.mark.parametrize("ending", ["pass", "raise KeyError"])
@pytest.mark.parametrize("starts", ["writer", "orphan"])
def test_a_process_that_outlives_its_block_keeps_the_lease(python, hosts, starts, ending):
    check(python, hosts, f"""
        with client.acquire("leader"):
            with suppress(KeyError), client.acquire("vm"):
                process = {starts}()
                {ending}
            kept("vm", process)
        """)


def test_so_does_one_whose_lease_is_released_while_an_exception_unwinds(python, hosts):
    check(python, hosts, """
        with suppress(KeyError):
            lease = client.acquire("vm", image_disks=[])
            try:
                process = orphan()
                raise KeyError
            finally:
                lease.release()
        kept("vm", process)
        """)


def test_so_does_one_whose_thread_has_ended(python, hosts):
    check(python, hosts, """
        def work():
            with client.acquire("vm"):
                processes.extend([writer(), writer()])
        processes, thread = [], threading.Thread(target=work)
        with client.acquire("leader"):
            thread.start()
            thread.join()
            def waits_for(): return client.who_holds(["vm"])[0].waits_for
            processes.sort(key=lambda process: f" {process.pid}," not in waits_for())
            processes[0].communicate()
            eventually(lambda: f" {processes[1].pid}," in waits_for())
            kept("vm", processes[1])
        """)


@pytest.mark.parametrize("starts", ["writer", "orphan"])
def test_so_does_one_from_before_a_take_back(python, hosts, starts):
    check(python, hosts, f"""
        with client.acquire("vm") as lease:
            process = {starts}()
            lease.offer()
            subprocess.run([{str(hosts[0].cluster.bin_dir / "tenure")!r}, "restart"], check=True)
            lease.take_back(wait=60)
        kept("vm", process)
        """)


@pytest.mark.parametrize("starts", ["writer", "orphan"])
def test_so_does_one_from_before_a_second_share(python, hosts, starts):
    check(python, hosts, f"""
        first = client.acquire("vm", shared=True)
        process = {starts}()
        with client.acquire("vm", shared=True):
            first.release()
        kept("vm", process)
        """)


def test_so_does_one_that_a_helper_thread_started(python, hosts):
    check(python, hosts, """
        import asyncio
        async def main():
            with await asyncio.to_thread(client.acquire, "vm"):
                process = await asyncio.to_thread(writer)
            kept("vm", process)
        with client.acquire("leader"):
            asyncio.run(main())
        """)


def test_so_does_one_whose_scope_is_left_by_another_thread(python, hosts):
    check(python, hosts, """
        from concurrent.futures import ThreadPoolExecutor
        from contextlib import ExitStack
        def launch(name):
            scope = ExitStack()
            scope.enter_context(client.acquire(name))
            return scope, writer()
        with ThreadPoolExecutor(1) as launcher:
            _, (scope, process) = launcher.map(launch, ["older", "vm"])
            scope.close()
            kept("vm", process)
        """)


def test_so_does_an_orphan_that_the_main_thread_has_adopted(python, hosts):
    check(python, hosts, """
        import ctypes
        from concurrent.futures import ThreadPoolExecutor
        PR_SET_CHILD_SUBREAPER = 36
        assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1) == 0
        def work():
            with client.acquire("vm"):
                return orphan()
        with client.acquire("leader"), ThreadPoolExecutor() as pool:
            kept("vm", pool.submit(work).result())
        """)


def test_so_does_an_adopted_orphan_that_began_after_the_block(python, hosts):
    check(python, hosts, """
        import ctypes
        PR_SET_CHILD_SUBREAPER = 36
        assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1) == 0
        with client.acquire("vm"):
            shell = subprocess.Popen(["sh", "-c", "read _; exec 3<&0; cat <&3 & exit"],
                                     stdin=subprocess.PIPE, text=True)
        print(file=shell.stdin, flush=True)
        shell.wait()
        eventually(lambda: f" {shell.pid}," not in str(client.who_holds(["vm"])[0].waits_for))
        kept("vm", shell)
        """)


def test_the_expiry_kills_such_a_process(python, cluster):
    cluster.format("--renew", "1", "--fence", "16")
    hosts = cluster.join("alpha", "beta")
    program = start(python, hosts, """
        with client.acquire("vm"):
            process = subprocess.Popen(["sleep", "600"])
        print(process.pid)
        input()
        """)
    writer = cluster.adopt(program.stdout.readline())
    cluster.stop_disk(0)
    cluster.stop_disk(1)
    eventually(lambda: hosts[0].event("expired"))
    eventually(lambda: not running(writer))


def test_processes_of_other_times_and_threads_keep_nothing(python, hosts):
    check(python, hosts, """
        def work():
            with client.acquire("b"):
                process = writer()
                started.set()
                finished.wait()
                process.communicate()
        started, finished = threading.Event(), threading.Event()
        thread = threading.Thread(target=work)
        client.acquire("first").release()
        older = writer()
        with client.acquire("a"):
            subprocess.run(["true"])
            thread.start()
            started.wait()
        assert free("a")
        finished.set()
        thread.join()

        with client.acquire("a"):
            process = writer()
        later = writer()
        kept("a", process)
        older.communicate(), later.communicate()
        """)


def test_a_call_of_release_is_the_callers_word_while_a_process_may_serve_another_lease(
        python, hosts):
    check(python, hosts, """
        client.acquire_all(["a", "b"])
        guest_of_b = writer()
        client.release(["a"], aborted=True)
        assert free("a")
        client.release(["b"])
        assert free("b")
        guest_of_b.communicate()
        """)


def test_a_restarted_daemon_goes_on_waiting(python, hosts):
    program = start(python, hosts, """
        with client.acquire("vm"):
            process = writer()
        print("left")
        input()
        eventually(lambda: "started" in client.who_holds(["vm"])[0].waits_for)
        kept("vm", process)
        """)
    assert program.stdout.readline() == "left\n"
    assert hosts[0].tenure("restart").returncode == 0
    program.communicate("\n", timeout=3 * PATIENCE)
    assert program.returncode == 0


@needs_cgroups
def test_a_worker_that_is_older_than_the_connection_keeps_a_dead_holders_lease(
        cluster, hosts, python_path):
    code = """if True:
        import os, time, tenure
        if (worker := os.fork()) != 0:
            tenure.Client().acquire("vm", image_disks=[])
            print(worker, flush=True)
        time.sleep(600)"""
    holder = cluster.start(sys.executable, "-c", code, stdout=subprocess.PIPE,
                           env={**hosts[0].environment, "PYTHONPATH": str(python_path)})
    worker = cluster.adopt(holder.stdout.readline())
    holder.kill()
    assert_held_until_killed(hosts[1], worker)


@pytest.mark.parametrize("how", ["guard", "throw"])
def test_a_scope_in_cpp_ends_likewise(cluster, hosts, bin_dir, how):
    program = cluster.start(bin_dir.parent / "tests/scope_client", how, env=hosts[0].environment,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert program.stdout.readline() == "left\n"
    assert "which its holder started" in hosts[0].tenure("who", "vm").stdout
    assert not hosts[1].gets("vm")
    program.stdin.write("\n")
    program.stdin.flush()
    eventually(lambda: hosts[1].gets("vm"))
    assert program.poll() is None


@pytest.mark.parametrize("how", ["cancel", "return", "finish"])
def test_a_guard_drains_unless_it_is_told_that_the_writes_have_ended(cluster, hosts, bin_dir, how):
    assert all(host.gets("first", wait=PATIENCE) for host in hosts)
    program = cluster.start(bin_dir.parent / "tests/scope_client", how, env=hosts[0].environment,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert program.stdout.readline() == "held\n"
    with paused(cluster.servers[cluster.disks[2]]):
        print(file=program.stdin, flush=True)
        state = "free" if how == "finish" else "draining"
        eventually(lambda: hosts[1].status("vm")["leases"][0]["state"] == state)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_process_from_another_threads_fork_server_keeps_the_lease(python, hosts):
    check(python, hosts, """
        import multiprocessing
        context = multiprocessing.get_context("forkserver")
        def work():
            with client.acquire("other"):
                context.Process(target=int).start()
                started.set()
                threading.Event().wait()
        started = threading.Event()
        threading.Thread(target=work, daemon=True).start()
        started.wait()
        with client.acquire("vm"):
            process = context.Process(target=signal.pause, daemon=True)
            process.start()
        assert not free("vm")
        process.kill()
        other.acquire("vm", wait=60)
        """)


def test_so_does_one_from_a_pooled_thread_that_now_has_a_scope_of_its_own(python, hosts):
    check(python, hosts, """
        from concurrent.futures import ThreadPoolExecutor
        pool = ThreadPoolExecutor(1)
        with client.acquire("vm"):
            process = pool.submit(writer).result()
            scope = pool.submit(lambda: client.acquire("other").__enter__()).result()
        kept("vm", process)
        """)


def test_so_does_one_from_a_fork_server_in_the_background(python, hosts):
    check(python, hosts, """
        server = subprocess.Popen(["sh", "-c", "exec 3<&0; (read _; cat; exit) <&3 & exit"],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        server.wait()
        with client.acquire("vm"):
            server.stdin.write(b"start\\nstarted\\n")
            server.stdout.readline()
        kept("vm", server)
        """)
