"""Bad input to tenure and tenured is refused by name, and changes nothing."""

import json
import random

import pytest

from small_cluster import PATIENCE, SIZE, Host, RawClient, eventually


def other_spelling(uri):
    return uri.replace("socket=/", "socket=//")


def assert_format_refused(cluster, disks, why, options=SIZE):
    before = cluster.contents()
    done = cluster.tenure("format", *disks, *options)
    assert done.returncode in (1, 2) and why in done.stderr
    assert cluster.contents() == before


def assert_daemon_refuses(host, why, disks=None):
    before = host.cluster.contents()
    assert host.start_daemon(disks=disks).wait(PATIENCE) == 1
    assert why in host.log()
    assert host.cluster.contents() == before
    assert host.device_state.read_text() == "inactive\n"


def test_format_refuses_disks_in_use(cluster):
    cluster.format("--timers", "patient")
    assert_format_refused(cluster, cluster.disks, "already belongs")
    [host] = cluster.join("alpha")
    host.hold("vm")
    done = cluster.tenure("format", *cluster.disks, *SIZE)
    assert done.returncode == 1 and "in use" in done.stderr
    assert host.status("vm")["leases"][0]["holder"]["host_name"] == "alpha"


@pytest.mark.parametrize("offset", [0, 1080, 65600])
def test_format_refuses_other_data(cluster, offset):
    with open(cluster.folder / "disk2", "r+b") as file:
        file.seek(offset)
        file.write(b"somebody's file system")
    assert_format_refused(cluster, cluster.disks, "other data")


def test_format_refuses_bad_lists_and_timers(cluster):
    a, b, c = cluster.disks
    assert_format_refused(cluster, [a, b, a], "twice")
    assert_format_refused(cluster, [a, b, other_spelling(a)], "twice")
    assert_format_refused(cluster, [a, b], "1, 3 or 5")
    assert_format_refused(cluster, [a, b, c + ".missing"], "cannot be reached")
    assert_format_refused(cluster, [a, b, cluster.add_disk("small", 1 << 20)], "needs")
    assert_format_refused(cluster, [a, b, c], "profile", ["--timers", "hasty"])
    assert_format_refused(cluster, [a, b, c], "at least", ["--renew", "10", "--fence", "11"])
    assert_format_refused(cluster, [a, b, c], "seconds", ["--renew", "nan", "--fence", "11"])


def test_the_size_that_format_prints_is_exact(cluster):
    size = int(cluster.tenure("format", "--size", *SIZE).stdout)
    usual = ["--will-size", "4MiB"]
    assert_format_refused(cluster, [cluster.add_disk("short", size - 512)], "needs", usual)
    cluster.format(*usual, disks=[cluster.add_disk("exact", size)])


def test_smaller_disks_get_smaller_wills(cluster):
    size = int(cluster.tenure("format", "--size", *SIZE, "--will-size", "100KiB").stdout)
    assert "about 20 guests" in cluster.tenure("format", cluster.add_disk("x", size), *SIZE).stdout


def test_daemon_refuses_unformatted_disks(cluster):
    assert_daemon_refuses(Host(cluster, "alpha"), "format")


def test_daemon_refuses_a_foreign_disk(cluster):
    cluster.format()
    others = [cluster.add_disk(f"other{n}") for n in range(3)]
    cluster.format(disks=others)
    assert_daemon_refuses(Host(cluster, "alpha"), "another cluster", cluster.disks[:2] + others[2:])


@pytest.mark.parametrize("spell", [str, other_spelling])
def test_daemon_refuses_a_disk_listed_twice(cluster, spell):
    cluster.format()
    a, b, _ = cluster.disks
    assert_daemon_refuses(Host(cluster, "alpha"), "twice", [a, b, spell(a)])


@pytest.mark.parametrize("name, why", [("", "empty"), ("h" * 65, "limit is 64")])
def test_daemon_refuses_a_bad_host_name(cluster, name, why):
    cluster.format()
    assert_daemon_refuses(Host(cluster, name), why)


def test_daemon_refuses_to_run_without_a_watchdog(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    host.feeder.kill()
    host.feeder.wait()
    assert_daemon_refuses(host, "without a watchdog")
    assert not host.socket.exists()


def test_a_second_daemon_is_refused_even_if_the_socket_was_deleted(cluster):
    cluster.format()
    [host] = cluster.join("alpha")
    assert host.start_daemon().wait(PATIENCE) == 1
    assert host.gets("vm")
    host.socket.unlink()
    assert host.start_daemon().wait(PATIENCE) == 1
    assert host.log().count("another tenured") == 2


def test_bad_lease_names_take_nothing(cluster):
    cluster.format()
    [host] = cluster.join("alpha")
    for words, why in [([""], "empty"), (["x" * 256], "limit is 255"), ([b"\xff"], "UTF-8"),
                       (["good"], "twice"), (["--image-disk", "3"], "image disk"),
                       (["--wiat", "3"], "unknown option"), (["--wait", "-1"], "seconds")]:
        done = host.tenure("run", "good", *words, "--", "echo", "ran")
        assert (done.returncode, done.stdout) == (2, "") and why in done.stderr, words
    client = RawClient(host.socket)
    client.ask(1, ["", "x" * 256, "a\0b"])
    assert [error[0] for _, _, error in client.receive()[3]] == [4, 4, 4]
    assert host.status()["leases"] == []
    generation = client.acquire("good")
    [lease] = host.status()["leases"]
    assert (lease["name"], lease["holder"]["generation"]) == ("good", generation)


def test_garbage_on_the_socket_ends_only_that_connection(cluster):
    cluster.format()
    [host] = cluster.join("alpha")
    host.hold("vm")

    def standing():
        """All of the status but its times."""
        times = {"renewed_ago", "expires_in", "latency"}
        return json.loads(json.dumps(host.status()), object_hook=lambda fields: {
            name: value for name, value in fields.items() if name not in times})

    before = standing()
    noise = random.Random(1)
    for garbage in [b"GET / HTTP/1.1\r\n\r\n", bytes(64), RawClient.frame("leave", 1),
                    RawClient.frame("hello", 99), RawClient.frame("hello", "one"),
                    *(b"\x20\0\0\0" + noise.randbytes(500) for _ in range(100))]:
        client = RawClient(host.socket, version=None)
        client.socket.sendall(garbage)
        assert client.receive()[0] == "goodbye"
        client.close()
    assert standing() == before
    eventually(lambda: "protocol version 99" in host.log())
