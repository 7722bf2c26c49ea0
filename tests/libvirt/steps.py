"""What the stories do with their guests, and what they expect to be told."""

import contextlib
import hashlib
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from hypervisors import guest, lease
from lab import wait_until

REFUSED = "Failed to acquire lock: Tenure: "
HELD_BY = "held by host"
KEPT_BY = "kept for a handover by host"
MOVED_ON = "the lease has moved on"
FAULTS = [("slow", dict(disks=[0, 1, 2], latency_ms=50, jitter_ms=50)),
          ("stall", dict(disks=[0])),
          ("cut", dict(hosts=[0], disks=[1], mode="lose_replies")),
          ("cut", dict(hosts=[1], disks=[2], mode="error")),
          ("stall", dict(disks=[0, 1, 2])),
          ("freeze_host", dict(hosts=[1], only="daemon"))]

with_leases = pytest.mark.parametrize("automatic", [False], ids=["explicit"])
with_automatic_leases = pytest.mark.parametrize("automatic", [True], ids=["automatic"])


def automatic_key(path):
    return hashlib.md5(path.encode()).hexdigest()


def automatic_lease(path):
    return f"__LIBVIRT__DISKS__/{automatic_key(path)}"


def await_free(host, name):
    wait_until(lambda: host.lease(name)["holder"] is None, "the lease to be free")


def start(site, host, xml=None):
    host.virsh("create", xml=xml or site.vm)
    site.boot.await_writes(host)


def assert_kept_out(site, host, why):
    """The image's own lease refuses the guest first. Its <lease> must refuse too."""
    refusal = host.refusal("create", xml=site.vm)
    assert REFUSED + why in refusal and f'It guards "{site.boot.path}"' in refusal
    refusal = host.refusal("create", xml=guest("diskless", lease("vm")))
    assert f'{REFUSED}lease "guests/vm": {why}' in refusal


def migration(destination, *options):
    """--unsafe, because libvirt cannot tell that the images are shared."""
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    return ["migrate", "vm", destination.uri, "--unsafe", "--migrateuri",
            f"tcp://127.0.0.1:{port}", *(options or ["--live"])]


def await_holder(site, host, name="guests/vm"):
    host_id = site.lab.host(host.number)["host_id"]
    wait_until(lambda: (host.lease(name)["holder"] or {}).get("host_id") == host_id,
               f"{host.name} to take the lease")


@contextlib.contextmanager
def always_starting(site, host):
    """The host tries to start the guest throughout the block, and Tenure must refuse each try."""
    def insist():
        refusals = []
        while not refusals or not over.is_set():
            refusals.append(host.refusal("create", xml=site.vm))
        return refusals

    over = Event()
    with ThreadPoolExecutor() as pool:
        tries = pool.submit(insist)
        wait_until(lambda: host.has_qemu("vm"), "the first try")
        try:
            yield
        finally:
            over.set()
    assert [refusal for refusal in tries.result() if REFUSED not in refusal] == []


def add_load(site):
    # The lab's own clients pass 300 leases from host to host, and the lab checks their history.
    for _ in range(20):
        site.lab.do("acquire", hosts=[0, 1, 2], leases=[f"load-{n}" for n in range(300)], wait=120,
                    hold=0.7, write_every=0.2)


def snapshot(site, host):
    overlay = "/var/lib/overlay.qcow2"
    subprocess.run(["qemu-img", "create", "-qu", "-f", "qcow2", "-F", "raw", "-b", site.boot.path,
                    host.file(overlay), "16M"], check=True)
    host.file(overlay).chmod(0o666)
    host.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--reuse-external",
               "--diskspec", f"vda,file={overlay}")
    return overlay


def reboot(site, host):
    with subprocess.Popen(["virsh", "-c", host.uri, "event", "vm", "reboot", "--timeout", "60"],
                          stdout=subprocess.PIPE, text=True) as events:
        wait_until(lambda: host.virsh("reboot", "vm") and events.poll() is not None, "the reboot")
        assert "event 'reboot'" in events.stdout.read()
    site.boot.await_writes(host)


def turns(image):
    """Who wrote, once any second writer has had time to show."""
    time.sleep(2)
    return image.writers()[:6]


def make_overlay(image, base):
    """Turns a shared image into an empty qcow2 overlay of another."""
    made = image.file.with_suffix(".overlay")
    subprocess.run(["qemu-img", "create", "-qu", "-f", "qcow2", "-F", "raw", "-b", base.path, made,
                    "16M"], check=True)
    with open(image.file, "r+b") as file:
        file.write(made.read_bytes())


def take_snapshot(host, overlay):
    host.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--reuse-external",
               "--diskspec", f"vda,file={overlay}")


def link(site, path, image):
    """As /dev/VG/LV, /dev/mapper/NAME and /dev/disk/by-id/NAME are links."""
    for host in site.hosts:
        host.file(path).symlink_to(image.path)
        with open(host.file("/etc/tenure/tenure.toml"), "a") as the_map:
            print(f'"{path}" = [0]', file=the_map)
    return path


@contextlib.contextmanager
def migrating(source, destination, *options, xml=None):
    """The block runs once the destination has agreed, and before the source stops the guest."""
    destination.add_hook("wait", '[ "$2" != started ] || { touch /run/waiting\n'
                                 "while [ -e /run/waiting ]; do sleep 0.1; done; }")
    with ThreadPoolExecutor() as pool:
        migrated = pool.submit(source.attempt, *migration(destination, *options), xml=xml)
        wait_until(destination.file("/run/waiting").exists, "the destination's QEMU")
        yield
        destination.file("/run/waiting").unlink()
        migrated.result()


def set_map(site, **disks):
    """Each key is the end of a shared image's name."""
    for host in site.hosts:
        host.configure_tenure(
            "uncounted_queue = 128\n[image_disks]\n" + "".join(
                f'"/run/images/{image}" = [{disk}]\n' for image, disk in disks.items()))
