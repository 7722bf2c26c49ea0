"""An image has one lease, whoever asks and by whatever path."""

import json
import os
import re
import signal
import subprocess

import pytest
from shared_luns import ARRAY, join_lun_hosts, lun_hosts  # noqa: F401
from small_cluster import PATIENCE, eventually
from test_libvirt_library import library_path  # noqa: F401
from test_restart import crash_and_resume
from test_users import ALICE, GROUP, needs_root

# flake8: noqa: F811

pytestmark = needs_root

BUSY, OUTDATED, REFUSED = 75, 76, 2
each_way = pytest.mark.parametrize("way", [["--image"], []], ids=["image", "named"])


def who(host, *words):
    return json.loads(host.tenure("who", "--json", *words).stdout)


def await_nothing_held(host):
    eventually(lambda: not host.status()["leases"])


def end(holder):
    holder.stdin.close()
    assert holder.wait(PATIENCE) == 0


@each_way
def test_a_running_guest_keeps_a_command_out(lun_hosts, way):
    alpha, beta = lun_hosts
    assert alpha.launch("vm17", alpha.volume).outcome == "started"
    whose = f'image "{alpha.volume}" of guest "vm17"'
    eventually(lambda: re.match(rf"{beta.volume}: held by alpha .*, for {whose}$",
                                beta.tenure("who", *way, beta.volume).stdout))
    refused = beta.tenure("run", *way, beta.volume, "--", "true")
    assert refused.returncode == BUSY and whose in refused.stderr and "__" not in refused.stderr
    for whole in beta.lun, beta.other_path, beta.link, beta.parts[0]:
        assert beta.attempt(*way, whole) == BUSY
        assert who(beta, *way, whole)["state"] == "shared"
    assert beta.attempt(*way, beta.parts[1]) == 0

    assert re.search(rf'^{alpha.volume} +alpha .*, for guest "vm17"$',
                     beta.tenure("status").stdout, re.M)
    assert f"granted {whose}, generation" in alpha.log() and "__LIBVIRT__IMAGES" not in alpha.log()


@each_way
def test_a_command_keeps_a_guest_out_until_it_ends(lun_hosts, way):
    alpha, beta = lun_hosts
    holder = alpha.hold(*way, alpha.link)
    eventually(lambda: who(beta, "--image", beta.lun)["state"] == "held")
    for path in beta.other_path, beta.volume:
        refusal = beta.launch("vm", path).outcome
        assert "held by host alpha" in refusal and f'for image "{alpha.link}"' in refusal
        assert who(beta, *way, path)["image"] == alpha.link
    end(holder)
    assert beta.launch("vm", beta.volume).outcome == "started"


def test_a_file_on_a_server_has_one_lease_too(lun_hosts, cluster):
    alpha, beta = lun_hosts
    folder = cluster.folder / "vms"
    folder.mkdir()
    (folder / "a.img").write_text("data")
    (cluster.folder / "link").symlink_to(folder / "a.img")
    for host in lun_hosts:
        host.libvirtd.mount(folder)
    assert alpha.launch("vm", folder / "a.img").outcome == "started"
    assert beta.attempt(cluster.folder / "link") == BUSY
    assert beta.attempt("--image", cluster.folder / "link", "--image-disk", "1") == BUSY
    elsewhere = beta.tenure("run", "--image", folder / "a.img", "--", "true")
    assert elsewhere.returncode == REFUSED and "10.0.0.1 or filer" in elsewhere.stderr


@pytest.mark.parametrize("kind, source, root, at", [
    ("nfs4", "filer:/vms/a b/a.img", "/", "a b/a.img"),
    ("ceph", "filer:/vms", "/a b", "a b"),
    ("ceph", "filer:/vms", "/a b/a.img", "a b/a.img"),
    ("cifs", "//filer/vms", "/a b", "a b"),
    ("cifs", "//filer/vms/a b", "/a b", "a b"),
    ("cifs", "//filer/vms/a b", "/a b/a.img", "a b/a.img")])
def test_so_it_has_through_a_bind_mount(lun_hosts, cluster, kind, source, root, at):
    """As a container is given a folder or a file. Only NFS shows that part in the source."""
    alpha, beta = lun_hosts
    file = cluster.folder / "vms/a b/a.img"
    file.parent.mkdir(parents=True)
    file.write_text("data")
    source, root, at = (text.replace(" ", r"\040")
                        for text in (source, root, f"{cluster.folder}/vms/{at}"))
    alpha.libvirtd.mount(cluster.folder / "vms", kind, source.partition("/a")[0])
    beta.libvirtd.mount(at, kind, source)
    (beta.libvirtd.root / "proc/self/mountinfo").write_text(
        f"7 1 0:50 {root} {at} rw - {kind} {source} rw\n")
    assert alpha.launch("vm", file).outcome == "started"
    assert beta.attempt("--image", file, "--image-disk", "1") == BUSY


def test_a_relative_path_is_an_image_only_with_the_option(lun_hosts):
    alpha, beta = lun_hosts
    alpha.hold("--image", alpha.lun)
    for words, status in (["--image", "link"], BUSY), (["link"], 0):
        done = beta.cluster.tenure("run", *words, "--", "true", env=beta.environment, cwd=beta.dev)
        assert done.returncode == status


def test_readers_share_an_image_but_not_with_the_writer_of_a_part(lun_hosts):
    alpha, beta = lun_hosts
    readers = [alpha.hold("--shared-image", alpha.lun), beta.hold("--shared", beta.link)]
    assert beta.launch("reader", beta.lun, "<readonly/>").outcome == "started"
    assert beta.attempt("--shared-image", beta.volume) == 0
    for path in beta.lun, beta.volume:
        assert beta.attempt("--image", path) == BUSY
        assert who(beta, "--image", path)["state"] == "shared"
    assert all(reader.poll() is None for reader in readers)


def test_the_writer_of_a_part_and_a_reader_of_the_whole_wait_for_each_other(lun_hosts):
    alpha, beta = lun_hosts
    writer = alpha.hold("--image", alpha.volume)
    reader = beta.start_tenure("run", "--shared-image", beta.lun, "-w", "forever", "--", "true")
    assert "waiting for" in reader.stderr.readline()
    end(writer)
    assert reader.wait(PATIENCE) == 0
    await_nothing_held(beta)


def test_a_writer_does_not_pass_a_gate_that_is_shut(lun_hosts):
    """A guest shuts it while it turns its share into a lease of its own."""
    alpha, beta = lun_hosts
    holder = alpha.hold("--image", alpha.lun)
    name = eventually(lambda: [each["name"] for each in alpha.status()["leases"]
                               if each.get("image") == alpha.lun])[0]
    alpha.hold(name + "-gate", "--image-disk", "none", "--wait", str(PATIENCE))
    end(holder)
    assert beta.attempt("--image", beta.lun) == BUSY


def test_a_call_takes_all_its_images_or_none(lun_hosts):
    alpha, beta = lun_hosts
    holder = alpha.hold("--image", alpha.parts[1])
    assert beta.attempt("plain", "--image", beta.volume, "--image", beta.parts[1]) == BUSY
    assert alpha.attempt("plain", "--image", alpha.volume) == 0
    end(holder)
    assert beta.attempt("plain", "--image", beta.volume, "--image", beta.parts[1]) == 0
    # Release 0.3.0 took these for three names.
    assert beta.attempt(beta.lun, beta.link, beta.parts[0]) == 0
    assert beta.attempt("--image", beta.lun, "--image", beta.link) == REFUSED
    await_nothing_held(beta)


def test_leases_of_one_call_keep_their_lun_until_the_last_ends(lun_hosts, python):
    alpha, beta = lun_hosts
    program = python(alpha, """
        paths = sys.argv[1:]
        client.acquire_all([tenure.Request(image=path, image_disks=[]) for path in paths])
        for path in paths:
            print(); input()
            client.release([path])
        print(); input()
        """, *alpha.parts)
    for status in BUSY, BUSY, 0:
        assert program.stdout.readline() == "\n"
        crash_and_resume(alpha)
        assert beta.attempt("--image", beta.lun) == status
        print(file=program.stdin, flush=True)
    assert program.wait(PATIENCE) == 0


@each_way
def test_a_killed_holders_image_is_kept_over_a_restart_and_then_freed(lun_hosts, way):
    alpha, beta = lun_hosts
    holder = alpha.hold(*way, alpha.volume)
    holder.kill()
    assert alpha.tenure("restart").returncode == 0
    assert beta.attempt("--image", beta.volume) == beta.attempt("--image", beta.lun) == BUSY
    os.kill(holder.command, signal.SIGKILL)
    assert beta.attempt("--image", beta.lun, "--wait", str(PATIENCE)) == 0
    await_nothing_held(beta)


@each_way
@pytest.mark.parametrize("restart", [False, True])
def test_an_offer_keeps_the_image_for_its_taker(lun_hosts, way, restart):
    """A named lease has the same path on both hosts, and an image need not."""
    alpha, beta = lun_hosts
    path = beta.volume if way else alpha.volume
    if not way:
        number = os.stat(alpha.volume).st_rdev
        (beta.libvirtd.root / f"sys/dev/block/{os.major(number)}:{os.minor(number)}").symlink_to(
            beta.libvirtd.root / "sys/block/dm-0")
    giver = alpha.start_tenure("run", *way, alpha.volume, "--offer", "forever", "--", "true")
    generation = next(line for line in giver.stderr if "offering" in line).split()[-1]
    if restart:
        crash_and_resume(alpha)
    assert "kept for a handover" in beta.launch("vm", beta.volume).outcome
    assert beta.attempt("--image", beta.lun) == BUSY
    taker = beta.hold(*way, path, "--take", generation, "--wait", str(PATIENCE))
    assert giver.wait(PATIENCE) == 0
    late = alpha.tenure("run", *way, alpha.volume, "--take", generation, "--", "true")
    assert late.returncode == OUTDATED, late.stderr
    assert alpha.attempt("--image", alpha.volume) == BUSY
    end(taker)
    await_nothing_held(beta)


def test_python_names_images(lun_hosts, python):
    alpha, beta = lun_hosts
    assert beta.launch("vm17", beta.volume).outcome == "started"
    eventually(lambda: who(alpha, "--image", alpha.volume)["state"] == "held")
    program = python(alpha, """
        from pathlib import Path
        volume, free = map(Path, sys.argv[1:])
        for state in client.who_holds_images([volume]) + client.who_holds([str(volume)]):
            assert (state.name, state.guest, state.holder.value) == (str(volume), "vm17", b"")
        for take in (lambda: client.acquire(image=volume), lambda: client.acquire(str(volume)),
                     lambda: client.campaign("leader", image=volume, wait=0)):
            try:
                take()
                sys.exit("granted")
            except tenure.Busy as error:
                assert error.holder.host_name == "beta"
        for lease in client.acquire(image=free), None:
            with lease or client.acquire(str(free)) as lease:
                assert lease.name == str(free)
                lease.offer()
                lease.take_back()
                assert client.who_holds_images([free])[0].state in ("claimed", "held")
            assert client.who_holds_images([free])[0].free
        with client.acquire(image=free, shared=True):
            client.acquire(image=free, shared=True).release()
            assert client.who_holds_images([free])[0].state == "shared"
        """, alpha.volume, alpha.parts[1])
    assert program.wait(PATIENCE) == 0
    assert alpha.attempt("--image", alpha.parts[1]) == 0
    eventually(lambda: "alpha" not in json.dumps(beta.status()["leases"]))


def test_a_path_that_leads_to_another_image_now_is_refused(lun_hosts, python):
    """A release by that path could end the wrong one."""
    alpha, beta = lun_hosts
    program = python(alpha, """
        link, first, second = sys.argv[1:]
        os.symlink(first, link)
        with client.acquire(image=link):
            os.remove(link)
            os.symlink(second, link)
            try:
                client.acquire(image=link)
                sys.exit("granted")
            except tenure.Refused as error:
                assert "another image" in str(error)
        """, alpha.dev / "current", *alpha.parts)
    assert program.wait(PATIENCE) == 0
    await_nothing_held(beta)


C_PROGRAM = r"""
#include <stdio.h>
#include <tenure/tenure.h>

int main(int argc, char** argv) {
  const char* path = argv[argc - 1];
  const tenure_request image = {.image = path};
  tenure_client* client;
  tenure_lease* state;
  uint64_t generation;
  int code = tenure_connect(NULL, &client, NULL);
  if (!code) code = tenure_who_holds_images(client, &path, 1, NULL, &state, NULL);
  if (!code) puts(state->guest ? state->guest : state->state);
  if (!code) code = tenure_acquire(client, &image, TENURE_NO_WAIT, NULL, &generation, NULL);
  return code ? code : tenure_release_grants(client, &path, &generation, 1, 0, NULL, NULL);
}
"""


def test_c_names_images(lun_hosts, compile_c, tmp_path):
    alpha, beta = lun_hosts
    (tmp_path / "images.c").write_text(C_PROGRAM)
    program = compile_c(tmp_path / "images.c")
    assert beta.launch("vm17", beta.volume).outcome == "started"
    eventually(lambda: who(alpha, "--image", alpha.volume)["state"] == "held")
    for path, outcome in (alpha.volume, (1, "vm17\n")), (alpha.parts[1], (0, "free\n")):
        done = subprocess.run([program, path], env=alpha.environment, stdout=subprocess.PIPE,
                              text=True, timeout=PATIENCE)
        assert (done.returncode, done.stdout) == outcome


def test_an_images_array_is_found_and_a_named_leases_is_not(lun_hosts):
    alpha, beta = lun_hosts
    alpha.hold("--image", alpha.volume)
    alpha.hold(alpha.parts[1])
    for path, disks in (beta.volume, [ARRAY]), (beta.parts[1], [0, 1, 2]):
        eventually(lambda: who(beta, "--image", path)["image_disks"] == disks)


@pytest.mark.parametrize("command", [["run"], ["elect", "leader"]])
def test_a_killed_holders_image_moves_while_another_array_is_down(lun_hosts, cluster, command):
    alpha, beta = lun_hosts
    holder = alpha.start_tenure(*command, "--image", alpha.volume, "--", "sh", "-c",
                                "echo $$; exec cat")
    child = cluster.adopt(holder.stdout.readline())
    cluster.stop_disk(0)
    holder.kill()
    os.kill(child, signal.SIGKILL)
    taker = beta.tenure(*command, "--image", beta.volume, "--wait", str(PATIENCE), "--", "true")
    assert taker.returncode == 0, taker.stderr


def test_what_has_no_identity_is_refused_as_an_image_but_is_still_a_name(lun_hosts, cluster):
    alpha, _ = lun_hosts
    for path, why in [(alpha.nameless, "no identity"), (cluster.folder / "disk0", "only this host"),
                      ("/dev/images/missing", "no block device or file")]:
        for command in ["run", "--image", path, "--", "true"], ["who", "--image", path]:
            done = alpha.tenure(*command)
            assert done.returncode == REFUSED and why in done.stderr
        assert alpha.attempt(path) == 0


@pytest.mark.parametrize("driver", ["", "auto_disk_leases = 1"], ids=["explicit", "automatic"])
def test_no_guest_writes_a_drive_that_has_no_identity(lun_hosts, driver):
    """Unless the map says that only its host reaches it."""
    alpha, _ = lun_hosts
    alpha.libvirtd.configure(driver=driver)
    mapped = f'[image_disks]\n"/dev/*" = [{ARRAY}]\n'
    alpha.configure(mapped)
    assert "it has no identity" in alpha.launch("vm", alpha.nameless_part).outcome
    assert alpha.launch("reader", alpha.nameless, "<readonly/>").outcome == "started"
    alpha.configure(f'{mapped}[image_names]\n"{alpha.nameless}" = "local"')
    assert alpha.launch("vm", alpha.nameless_part).outcome == "started"


def test_the_map_names_a_drive_for_every_path_and_part(join_lun_hosts):
    alpha, beta = join_lun_hosts('[image_names]\n"{dev}/vdb" = "data"')
    os.symlink(beta.nameless, beta.dev / "data")
    assert alpha.launch("vm", alpha.nameless_part).outcome == "started"
    assert beta.attempt("--image", beta.nameless_part) == beta.attempt(beta.dev / "data") == BUSY


def test_a_user_learns_nothing_of_a_path_that_it_may_not_follow(join_lun_hosts, cluster):
    alpha, _ = join_lun_hosts("", "--socket-group", "users")
    for folder in cluster.folder, alpha.folder:
        folder.chmod(0o755)
    program = cluster.folder / "tenure"
    program.write_bytes((cluster.bin_dir / "tenure").read_bytes())
    program.chmod(0o755)

    def as_alice(*words):
        return subprocess.run([program, *words], env=alpha.environment, capture_output=True,
                              text=True, user=ALICE, group=GROUP, extra_groups=[], timeout=PATIENCE)

    alpha.hold("--image", alpha.lun)
    assert as_alice("run", "--image", alpha.link, "--", "true").returncode == BUSY
    alpha.dev.chmod(0o700)
    there, missing = (as_alice("who", "--image", path) for path in (alpha.link, alpha.link + "2"))
    assert there.returncode == REFUSED and there.stderr == missing.stderr.replace("link2", "link")
    for words in (["who", alpha.link], ["lost", alpha.link], ["run", alpha.link, "--", "true"]):
        by_name = as_alice(*words)
        assert by_name.returncode == REFUSED and "Permission denied" in by_name.stderr
