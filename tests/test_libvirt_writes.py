"""The calls by which libvirtd and its programs harm a file. No libvirt runs here."""

import fcntl
import os
import signal
import socket
import struct
import subprocess
from pathlib import Path

import pytest
from libvirtd_files import Guard, disk, lease, named, uuid_of
from preloaded_libvirtd import PreloadedLibvirtd, preloaded  # noqa: F401
from small_cluster import PATIENCE, eventually
from test_libvirt_guests import AUTOMATIC, driver, findings, image, libvirtd  # noqa: F401
from test_libvirt_images import filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_preload import HELD
from test_restart import kill_daemon

# flake8: noqa: F811

AWAY = "Failed to acquire lock: Tenure: "
CWD = -100
HARMS = [
    *(f"checked(c.{call}(b'{{path}}', os.O_RDWR))" for call in
      ("open", "open64", "__open_2", "__open64_2")),
    *(f"checked(c.{call}(os.open('{{folder}}', 0), b'{{name}}', os.O_WRONLY))" for call in
      ("openat", "openat64", "__openat_2", "__openat64_2")),
    "os.open('{path}', os.O_RDONLY | os.O_TRUNC)",
    "os.open('{path}', os.O_WRONLY | os.O_CREAT)",
    "os.open('/proc/self/fd/%d' % os.open('{path}', os.O_RDONLY), os.O_RDWR)",
    "checked(c.creat(b'{path}', 0o600))", "checked(c.creat64(b'{path}', 0o600))",
    "checked(c.fopen(b'{path}', b'r+'), 0)", "checked(c.fopen64(b'{path}', b'a'), 0)",
    "checked(c.freopen(b'{path}', b'w', ctypes.c_void_p(c.fopen(b'/dev/null', b'r'))), 0)",
    "checked(c.truncate(b'{path}', 0))", "os.truncate('{path}', 0)",
    "os.unlink('{path}')", "os.chdir('{folder}'); checked(c.remove(b'{name}'))",
    "os.unlink('{name}', dir_fd=os.open('{folder}', 0))",
    "os.rename('{path}', '{path}.away')", "os.rename('{folder}', '{folder}.away')",
    "open('{path}.new', 'w').close(); os.rename('{path}.new', '{path}')",
    f"checked(c.renameat({CWD}, b'{{path}}.new', {CWD}, b'{{path}}'))",
    f"checked(c.renameat2({CWD}, b'{{path}}.new', {CWD}, b'{{path}}', 2))",
    "run('/bin/rm', '{path}')", "run('/bin/sh', '-c', 'echo >{path}')",
    "run('/bin/sh', '-c', 'fallocate --punch-hole --length 4 {path}')"]


@pytest.fixture
def volume(path):
    """It has data, and a folder of its own."""
    file = path.with_name("pool") / "volume"
    file.parent.mkdir()
    file.write_text("data")
    return file


def qcow2(file):
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", file, "1M"], check=True)
    return file.read_bytes()


def test_every_call_that_harms_a_file_asks_first(hosts, preloaded, volume):
    """With the daemon away, each is refused at once."""
    kill_daemon(hosts[0])
    for harm in HARMS:
        preloaded.begin_call()
        line = harm.format(path=volume, folder=volume.parent, name=volume.name)
        assert AWAY in preloaded.refusal(line), line
        assert volume.read_text() == "data"


def test_a_reader_a_new_file_and_a_local_one_need_no_daemon(hosts, filer, preloaded, volume):
    filer.configure(driver=AUTOMATIC)
    filer.mount(volume.parent)
    local = volume.parent.with_name("local")
    local.write_text("data")
    kill_daemon(hosts[0])
    new = volume.with_name("new")
    for line in (f"open('{volume}').read()", f"open('{local}', 'w').write('more')",
                 f"run('/bin/rm', '{local}')", f"open('{new}', 'w').write('data')",
                 f"run('/bin/sh', '-c', 'echo more >>{new}')"):
        preloaded.do(line)
    preloaded.begin_call()
    assert AWAY in preloaded.refusal(f"os.unlink('{new}')")


@pytest.mark.parametrize("words", ["snapshot -c cold {}", "resize {} 1G", "create -f qcow2 {} 1G",
                                   "resize --image-opts driver=qcow2,file.filename={} 1G",
                                   "rebase -u -F raw -b /base {}", "convert /dev/null {}"],
                         ids=["snapshot", "resize", "create", "options", "rebase", "convert"])
def test_qemu_img_rewrites_an_image_only_under_its_leases(hosts, filer, preloaded, volume, words):
    before = qcow2(volume)
    filer.define("vm", disk(volume), lease("vm"))
    elsewhere = hosts[1].hold("guests/vm")
    command = f"run('/usr/bin/qemu-img', *{words.format(volume).split()})"
    assert "held by host beta" in preloaded.refusal(command)
    preloaded.do(f"run('/usr/bin/qemu-img', 'info', '{volume}')")
    assert volume.read_bytes() == before
    elsewhere.communicate()
    preloaded.do(command)
    assert volume.read_bytes() != before


def test_nor_does_it_truncate_an_image_in_use_as_a_data_file(filer, preloaded, volume):
    top = volume.with_name("top")
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", "-o", f"data_file={volume}", top, "2M"],
                   check=True)
    filer.start("owner", disk(volume), key("owner"))
    assert HELD in preloaded.refusal(f"run('/usr/bin/qemu-img', 'resize', '--shrink', '{top}', '1M')")
    assert volume.stat().st_size == 2 << 20


@pytest.mark.parametrize("writer", ["libvirtd", "its child", "an orphan"])
def test_the_leases_last_while_a_descriptor_can_write(filer, preloaded, volume, writer):
    preloaded.do(f"file = os.open('{volume}', os.O_RDWR)")
    if writer != "libvirtd":
        gate = volume.with_name("gate")
        os.mkfifo(gate)
        preloaded.do(f"os.set_inheritable(file, True); spawn('/bin/cat', '{gate}'); os.close(file)")
    if writer == "an orphan":
        preloaded.process.kill()
    try:
        assert HELD in filer.launch("vm", disk(volume), key("vm")).outcome
    finally:
        if writer != "libvirtd":
            gate.write_text("")
    if writer == "libvirtd":
        preloaded.do("os.close(file)")
    filer.start("vm", disk(volume), key("vm"))


def test_a_call_shares_its_leases_with_its_programs_and_no_other_call(preloaded, volume):
    """As libvirtd keeps a volume open while scrub wipes it."""
    preloaded.do(f"file = os.open('{volume}', os.O_RDWR)")
    wipe = f"run('/bin/sh', '-c', 'echo >{volume}')"
    preloaded.do(wipe)
    preloaded.begin_call()
    assert HELD in preloaded.refusal(wipe)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_a_child_that_has_become_another_user_asks_too(filer, preloaded, volume):
    """As on a server that squashes root."""
    # It stays root to the file system, to pass through the test's folders.
    remove = ("child = os.fork(); child or os.setresuid(64055, 64055, 0) or c.setfsuid(0) and "
              f"os._exit(c.unlink(b'{volume}')); assert os.waitpid(child, 0)[1] == 0, 'refused'")
    owner = filer.start("owner", disk(volume), key("owner"))
    assert preloaded.refusal(remove) == "refused" and volume.exists()
    owner.process.kill()
    owner.process.wait()
    preloaded.do(remove)
    assert not volume.exists()


def test_a_guests_own_processes_and_a_change_of_owner_ask_for_nothing(hosts, preloaded, volume):
    kill_daemon(hosts[0])
    preloaded.do(f"run('/bin/sh', '-c', 'echo >>{volume}', leaves=True)")
    preloaded.do(f"checked(c.virSecurityManagerTransactionCommit(b'{volume}', 0, 1, 0))")
    preloaded.do(f"checked(c.virSecurityManagerMoveImageMetadata(b'{volume}', 0, 0, 0, 0))")


def test_only_libvirtds_processes_get_an_answer(filer, preloaded, volume):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as stranger:
        stranger.settimeout(PATIENCE)
        stranger.connect(str(next((filer.root / "run/libvirt/tenure").glob("*.sock"))))
        assert stranger.recv(100) == b""


def test_a_server_that_was_killed_is_replaced(filer, preloaded, volume):
    pid = preloaded.process.pid
    [server] = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    os.kill(int(server), signal.SIGKILL)
    eventually(lambda: ") Z" in Path(f"/proc/{server}/stat").read_text())
    preloaded.do(f"run('/bin/rm', '{volume}')")


def test_a_local_image_that_a_qemu_has_locked_is_guarded(hosts, filer, preloaded, volume):
    filer.mount("/elsewhere")
    filer.start("vm", disk(volume), lease("vm"))
    link = volume.with_name("link")
    link.symlink_to(volume)
    with open(volume) as qemus:
        fcntl.fcntl(qemus, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 101, 1, 0))
        assert HELD in preloaded.refusal(f"open('{link}', 'w')")


def test_a_guests_job_may_use_its_lease_of_an_image_that_it_has_closed(filer, driver, preloaded,
                                                                       volume):
    """As a block commit deletes the overlay."""
    qemu = filer.start("vm", disk(volume), key("vm"))
    filer.start("other", key("other"))
    remove = f"os.unlink('{volume}')"
    qemu.toggle(volume)
    preloaded.begin_call("vm")
    assert "the guest is using" in preloaded.refusal(remove)
    qemu.toggle(volume)
    preloaded.begin_call("other")
    assert HELD in preloaded.refusal(remove)
    preloaded.begin_call("vm")
    preloaded.do(remove)


def test_and_remove_a_closed_backing_file_unless_another_guest_reads_it(filer, preloaded, volume):
    """As a commit from the middle of a chain does."""
    base = disk(volume, "<readonly/>")
    filer.start("vm", base, key("vm"))
    other = filer.start("other", base, key("other"))
    preloaded.begin_call("vm")
    assert "shared by host alpha" in preloaded.refusal(f"os.unlink('{volume}')")
    other.process.kill()
    preloaded.do(f"os.unlink('{volume}')")


def test_and_remove_a_backups_scratch_file_that_is_still_open(filer, driver, preloaded, volume):
    qemu = filer.start("vm", key("vm"))
    driver(qemu).attach(named(volume))
    qemu.toggle(volume)
    preloaded.begin_call("vm")
    preloaded.do(f"os.unlink('{volume}')")


@pytest.mark.parametrize("kind, source", [("nfs4", "filer:/tpm"), ("fuse", "no-identity")])
def test_a_tpms_state_goes_only_with_its_guests_lease(hosts, filer, preloaded, path, kind, source):
    filer.mount(path.parent, kind, source)
    state = path.parent / f"swtpm/{uuid_of('vm')}/tpm2/.lock"
    state.parent.mkdir(parents=True)
    state.touch()
    elsewhere = hosts[1].hold(f"__LIBVIRT__GUESTS__/{uuid_of('vm')}")
    assert "held by host beta" in preloaded.refusal(f"os.unlink('{state}')")
    elsewhere.communicate()
    preloaded.do(f"os.unlink('{state}')")


def test_so_does_any_shared_file_that_a_guests_job_removes(hosts, preloaded, volume):
    hosts[1].hold(f"__LIBVIRT__GUESTS__/{uuid_of('vm')}")
    preloaded.begin_call("vm")
    assert "held by host beta" in preloaded.refusal(f"os.unlink('{volume}')")
    preloaded.begin_call("vm", arrives=True)
    preloaded.do(f"open('{volume}', 'a').close()")


def snapshot(*devices, state="disk-snapshot", extra=""):
    return (f"<domainsnapshot><state>{state}</state>{extra}<domain><uuid>{uuid_of('vm')}</uuid>"
            f"<devices>{''.join(devices)}</devices></domain></domainsnapshot>")


@pytest.mark.parametrize("kind", ["revert", "forget"])
def test_the_snapshots_of_a_guest_that_runs_elsewhere_stay(hosts, filer, path, kind):
    filer.define("vm", disk(path), key("vm"))
    Guard(hosts[0], kind, "vm", xml=snapshot()).end()
    filer.start("elsewhere", disk(path), key("elsewhere"))
    assert HELD in Guard(hosts[0], kind, "vm", xml=snapshot()).refusal


def test_a_live_revert_is_refused_if_the_guest_could_not_start_again(hosts, filer, path, volume):
    def refusal(xml, kind="revert"):
        return Guard(hosts[0], kind, "vm", xml=xml).refusal or ""

    filer.start("vm", disk(path), key("vm"))
    filer.start("other", disk(volume), key("other"))
    memory = snapshot(disk(path), key("vm"), state="running", extra="<memory file='/memory'/>")
    assert "vm.trusted" in refusal(memory)
    assert "has no <lease>" in refusal(snapshot(disk(path), state="running"))
    assert "has no <lease>" in refusal(snapshot(disk(path)), "revert-and-start")
    assert HELD in refusal(snapshot(disk(volume), key("vm")))
    (filer.root / "var/lib/tenure/saved-guests/vm.trusted").touch()
    assert refusal(memory) == ""
    kill_daemon(hosts[0])
    assert refusal(memory) != ""


def test_so_is_one_to_a_base_that_another_guest_reads(hosts, filer, path):
    for name in "vm", "other":
        filer.start(name, disk(path, "<readonly/>"), key(name))
    writes_it = snapshot(disk(path), key("vm"), state="running")
    assert 'in use by guest "other"' in Guard(hosts[0], "revert", "vm", xml=writes_it).refusal


def test_or_another_host_unless_the_base_gets_a_new_overlay(hosts, filer, path):
    def refusal(extra=""):
        xml = snapshot(disk(path), key("vm"), state="running", extra=extra)
        return Guard(hosts[0], "revert", "vm", xml=xml).refusal

    filer.start("vm", disk(path, "<readonly/>"), key("vm"))
    shares = [lease["name"] for lease in hosts[0].status()["leases"] if lease["readers"]]
    reader = hosts[1].hold(*(f"--shared={name}" for name in shares), "--wait", "30")
    assert "in use by host beta" in refusal()
    assert refusal("<disks><disk name='vda' snapshot='external'/></disks>") is None
    reader.communicate()
    assert refusal() is None


def begin_revert(host, *devices):
    call = Guard(host, "revert", "vm", xml=snapshot(*devices, key("vm"), state="running"))
    assert call.refusal is None
    return call


def test_a_revert_keeps_the_leases_between_its_two_qemus(hosts, filer, path):
    def holder():
        return hosts[0].status("guests/vm")["leases"][0]["holder"]

    old = filer.start("vm", disk(path), key("vm"))
    before = holder()["generation"]
    call = begin_revert(hosts[0], disk(path))
    rival = hosts[1].start_tenure("run", "guests/vm", "--wait", "600", "--", "true")
    assert hosts[1].tenure("cordon", "alpha").returncode == 0
    old.process.kill()
    old.process.wait()
    eventually(lambda: (holder() or {}).get("generation") != before)
    new = filer.start("vm", disk(path), key("vm"))
    call.end()
    assert holder()["generation"] > before and rival.poll() is None
    new.process.kill()
    assert rival.wait(PATIENCE) == 0


def test_and_frees_them_if_no_second_comes(hosts, filer, path, volume):
    old = filer.start("vm", disk(path), key("vm"))
    call = begin_revert(hosts[0], disk(path), disk(volume))
    old.process.kill()
    eventually(lambda: (held := hosts[0].status("guests/vm")["leases"][0])["state"] == "held"
               and held["holder"].get("pid") != old.process.pid)
    call.process.kill()
    eventually(lambda: not hosts[0].status()["leases"])


def test_it_is_refused_while_a_program_here_shares_what_it_would_write(hosts, filer, path):
    filer.start("vm", disk(path, "<readonly/>"), key("vm"))
    shares = [lease["name"] for lease in hosts[0].status()["leases"] if lease["readers"]]
    hosts[0].hold(*(f"--shared={name}" for name in shares), "--wait", "30")
    xml = snapshot(disk(path), key("vm"), state="running")
    assert "alpha" in (Guard(hosts[0], "revert", "vm", xml=xml).refusal or "")


@pytest.mark.parametrize("kind, runs", [("revert", True), ("revert", False), ("forget", False)])
def test_qemu_img_gets_no_snapshot_of_an_image_that_is_read(hosts, filer, path, volume, kind, runs):
    (filer.start if runs else filer.define)("vm", disk(path), key("vm"))
    filer.start("reader", disk(volume, "<readonly/>"), key("reader"))
    xml = snapshot(disk(path), disk(volume), key("vm"), state="shutoff")
    assert str(volume) in (Guard(hosts[0], kind, "vm", xml=xml).refusal or "")


def test_a_revert_is_no_late_rescue(hosts, filer):
    rescue = "<metadata><rescue xmlns='urn:tenure:rescue:1' generation='7'/></metadata>"
    assert "has ended" in filer.launch("vm", rescue).outcome
    xml = snapshot(state="running").replace("<devices>", rescue + "<devices>")
    assert Guard(hosts[0], "revert", "vm", xml=xml).refusal is None
    filer.start("vm", rescue)


def test_a_cordoned_host_ends_no_guest_for_a_revert(hosts, filer, path):
    filer.start("vm", disk(path), key("vm"))
    assert hosts[1].tenure("cordon", "alpha").returncode == 0
    xml = snapshot(disk(path), key("vm"), state="shutoff")
    assert "cordoned" in (Guard(hosts[0], "revert", "vm", xml=xml).refusal or "")


def test_nor_does_one_that_cannot_drain_its_image_disk(cluster, hosts, filer, path):
    filer.start("vm", disk(path), key("vm"))
    cluster.stop_disk(1)
    eventually(lambda: hosts[0].status()["disks"][1]["state"] == "unreachable")
    xml = snapshot(disk(path), key("vm"), state="running")
    assert "cannot reach disk 1" in (Guard(hosts[0], "revert", "vm", xml=xml).refusal or "")


@pytest.mark.parametrize("is_new", [False, True], ids=["old", "new"])
def test_a_tpm_is_set_up_under_its_guests_lease_throughout(hosts, filer, preloaded, path, is_new):
    filer.mount(path.parent)
    state = path.parent / f"swtpm/{uuid_of('vm')}/tpm2"
    state.mkdir(parents=True)
    if not is_new:
        (state / ".lock").touch()
    own = f"__LIBVIRT__GUESTS__/{uuid_of('vm')}"
    preloaded.do(f"setup, said = spawn('/bin/sh', '-c', 'echo; exec sleep 600', '--tpm-state',"
                 f" '{state}'); said.readline()")
    assert not hosts[1].gets(own, wait=2)
    preloaded.do("os.kill(setup, 9)")
    assert hosts[1].gets(own, wait=PATIENCE)


def test_an_untested_release_of_libvirt_is_refused_and_its_guests_stay(hosts, filer, volume):
    untested = "libvirt 12.1.0 is not qualified"
    filer.install_hook()
    filer.start("running", key("running"))
    assert findings(hosts[0]) == []
    newer = PreloadedLibvirtd(filer, "12001.0")
    assert untested in newer.refusal(f"os.unlink('{volume}')")
    assert untested in findings(hosts[0])[0]
    filer.launcher = ["env", f"LD_PRELOAD={newer.libvirt}"]
    assert untested in filer.launch("vm", key("vm")).outcome
    assert not hosts[1].gets("guests/running")
    filer.configure(locking=False)
    newer.do(f"os.unlink('{volume}')")
