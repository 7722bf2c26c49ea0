"""`tenure guests`, and all else that shows the same."""

import json

import pytest
from libvirtd_files import guest_lease
from small_cluster import eventually
from test_guests_down import findings
from test_libvirt_definitions import vm  # noqa: F401
from test_libvirt_guests import libvirtd  # noqa: F401
from test_libvirt_library import library_path  # noqa: F401
from test_monitoring import get, metrics
from test_serve import serve

# flake8: noqa: F811

ODD = 'é "[a,b]" \\ &x=1'


def guests(host, *words):
    done = host.tenure("guests", "--json", *words)
    assert done.returncode == 0, done.stderr
    return {guest["name"]: guest for guest in json.loads(done.stdout)["guests"]}


def states(host, *words):
    return {name: (guest["state"], guest["host_name"])
            for name, guest in guests(host, *words).items()}


def offer_room(host, memory="64 GiB"):
    """Runs tenure-ha, whose starts all fail."""
    config = host.folder / "ha.toml"
    config.write_text(f'[ha]\nstart = ["/bin/false"]\nmemory = "{memory}"\n')
    return host.cluster.start(host.cluster.bin_dir / "tenure-ha", "--config", config,
                              env=host.environment)


def run_guest(host, name, *options):
    (definition := host.folder / "definition").write_bytes(b"<one/>\r\n")
    return host.hold(name, "--definition", definition, *options)


def test_it_follows_guests_through_a_stop_a_death_and_a_start(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    assert beta.tenure("guests").stdout == "The fleet has 0 guests.\n"
    alpha.hold("a lock")
    run_guest(alpha, "db", "--memory", "4GiB", "--priority", "7")
    run_guest(beta, ODD)
    stopped = run_guest(alpha, "stopped")
    stopped.stdin.close()
    stopped.wait()
    eventually(lambda: states(beta) == {"db": ("running", "alpha"), ODD: ("running", "beta")})
    db = guests(beta, "db")["db"]
    assert (db["memory_bytes"], db["priority"], db["down_for"]) == (4 << 30, 7, None)
    assert list(guests(alpha, "--host", "beta")) == list(guests(alpha, ODD)) == [ODD]

    alpha.daemon.kill()
    eventually(lambda: states(beta, "db") == {"db": ("down", "alpha")})
    db = guests(beta, "--problems")["db"]
    assert db["down_for"] >= 9
    assert beta.tenure("guests", "db").stdout.splitlines()[1].split()[:3] == ["db", "alpha", "down"]
    assert beta.tenure("lost", "db", "--definition").stdout == "<one/>\n"

    beta.hold("db", "--wait", "30", "--definition", alpha.folder / "definition")
    eventually(lambda: states(beta, "db") == {"db": ("running", "beta")})


def test_it_says_which_guest_no_other_host_has_room_for(hosts):
    alpha, beta = hosts
    offer_room(beta, "8 GiB")
    run_guest(alpha, "large", "--memory", "30GiB")
    run_guest(alpha, "small", "--memory", "1GiB")
    eventually(lambda: list(guests(beta, "--problems")) == ["large"])
    assert guests(beta)["large"]["restart"] == "no" and "30 GiB" in guests(beta)["large"]["why"]
    assert guests(beta)["small"]["restart"] == "yes"
    [finding] = findings(beta, "guests-at-risk")
    assert '"large" stays down' in finding

    port = serve(beta)
    status, page = get(port, "/v1/guests?problems=true&host=alpha")
    assert (status, json.loads(page)) == (
        200, json.loads(beta.tenure("guests", "--problems", "--json").stdout))
    assert json.loads(get(port, "/v1/guests?name=small")[1])["guests"] == [guests(beta)["small"]]
    assert [get(port, f"/v1/guests?{bad}")[0] for bad in ("problems=x", "name=", "a=b")] == [400] * 3


def test_it_says_why_a_libvirt_guest_would_not_come_back(vm):
    def republish(title, options=""):
        vm.becomes(title, options)
        vm.qemu.save()
        vm.change("settings ").end()

    def await_restart(word):
        eventually(lambda: metrics(vm.host)[f'guests{{restart="{word}"}}'] == 1)

    await_restart("yes")
    for name in ("vm", guest_lease("vm"), guest_lease("vm").partition("/")[2]):
        assert "<title>first<" in vm.host.tenure("lost", name, "--definition").stdout

    (local := vm.libvirtd.root / "local").touch()
    vm.qemu.devices.append(f"<disk><source file='{local}'/><target dev='sdb'/><readonly/></disk>")
    republish("iso")
    await_restart("maybe")

    vm.qemu.devices.append(f"<os><nvram>{local}</nvram></os>")
    republish("uefi")
    await_restart("no")
    why = f'no other host can reach "{local}"'
    eventually(lambda: guests(vm.host, "--problems")["vm"]["why"] == why)
    assert f"stays down: {why}" in vm.host.tenure("guests").stdout
    refused = vm.host.tenure("lost", "vm", "--definition")
    assert (refused.returncode, refused.stderr) == (2, 'tenure: "vm": it has no definition\n')

    republish("pet", "restart='no'")
    await_restart("off")
    eventually(lambda: guests(vm.host, "--problems") == {})


def test_bad_input_is_named(hosts):
    alpha, beta = hosts
    run_guest(alpha, "db")
    for words, code, message in [
            (["guests", "db", "bd"], 1, 'no guest called "bd"'),
            (["guests", "--host", "gamma"], 2, 'no host is called "gamma"'),
            (["guests", "--problem"], 2, "unknown option --problem"),
            (["guests", ""], 2, "name"),
            (["lost", "--definition"], 2, "takes one guest"),
            (["lost", "db", "--definition", "--forget"], 2, "excludes"),
            (["lost", "db", "--definition"], 76, "ask on its host"),
            (["lost", "bd", "--definition"], 76, "no guest of that name")]:
        done = beta.tenure(*words)
        assert (done.returncode, message in done.stderr) == (code, True), done


@pytest.mark.parametrize("failed", ["disks", "daemon"])
def test_it_gives_no_list_that_it_cannot_read(cluster, hosts, failed):
    alpha, beta = hosts
    run_guest(alpha, "db")
    cluster.stop_disk(0)
    assert states(beta) == {"db": ("running", "alpha")}
    cluster.stop_disk(1) if failed == "disks" else beta.daemon.kill()
    done = beta.tenure("guests")
    assert (done.returncode, done.stdout) == (69, "")
