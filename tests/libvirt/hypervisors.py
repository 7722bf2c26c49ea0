"""Lab hosts that each run a stock libvirtd, and the XML of their guests."""

import json
import os
import re
import shutil
import signal
import subprocess
import uuid
from pathlib import Path

from lab import wait_until
from libvirtd_files import definitions_at

RECORDS = Path("/var/lib/tenure/libvirt")
LOCK_MANAGER = 'lock_manager = "sanlock"\n'
MAP = 'uncounted_queue = 128\n[image_disks]\n"/run/images/*" = [0]\n"/dev/*" = [0]\n'
QEMU_CONF = """
security_driver = "none"
dynamic_ownership = 0
cgroup_controllers = []
stdio_handler = "file"
swtpm_user = "libvirt-qemu"
swtpm_group = "libvirt-qemu"
"""


def lease(key, image_disk=0):
    return (f"<lease><lockspace>guests</lockspace><key>{key}</key>"
            f"<target path='/tenure/image-disk-{image_disk}'/></lease>")


def disk(image, target="vda", extra=""):
    return file_disk(image.path, target, extra=extra)


def file_disk(path, target="vda", kind="raw", extra=""):
    return (f"<disk type='file'><driver name='qemu' type='{kind}' cache='none'/>"
            f"<source file='{path}'/><target dev='{target}'/>{extra}</disk>")


def network_disk(image):
    return ("<disk type='network'><driver name='qemu' type='raw'/><source protocol='nbd'>"
            f"<host transport='unix' socket='{image.socket}'/></source><target dev='vda'/></disk>")


def own_lease(name):
    return f"__LIBVIRT__GUESTS__/{uuid.uuid5(uuid.NAMESPACE_DNS, name)}"


def guest(name, *devices, extra=""):
    return f"""
        <domain type='qemu'>
          <name>{name}</name>
          <uuid>{uuid.uuid5(uuid.NAMESPACE_DNS, name)}</uuid>
          <memory unit='MiB'>32</memory>
          <os><type arch='x86_64' machine='pc'>hvm</type></os>
          <features><acpi/></features>
          {extra}
          <devices>
            <controller type='usb' model='none'/>
            <memballoon model='none'/>
            {"".join(devices)}
          </devices>
        </domain>"""


class Hypervisor:
    def __init__(self, lab, number, folder, bin_dir, images, automatic, defines, locking):
        """If it `defines` its guests, libvirtd remembers each after its QEMU has ended."""
        self.defines = defines
        self.number = number
        self.name = ("alpha", "beta", "gamma")[number]
        self._lab = lab
        self._folder = folder / self.name
        self._bin_dir = bin_dir
        self._images = images
        self.uri = f"qemu+unix:///system?socket={self._folder}/run/libvirt/libvirt-sock"
        self.hook = self._folder / "etc/libvirt/hooks/qemu.d/tenure"
        self._configure(automatic, locking)

    def _configure(self, automatic, locking):
        etc = self._folder / "etc"
        self.hook.parent.mkdir(parents=True)
        self.hook.symlink_to(self._bin_dir / "tenure-libvirt-hook")
        # Only the library reads this one. It cannot see which array is behind a FUSE mount.
        (etc / "tenure").mkdir()
        # Its files have no identity either.
        named = ", ".join(f'"{image.path}" = "{image.name}"' for image in self._images)
        self._image_names = f"image_names = {{{named}}}\n"
        self.configure_tenure(MAP)
        (etc / "hosts").write_text("127.0.0.1 localhost\n127.0.0.2 alpha\n127.0.0.3 beta\n"
                                   "127.0.0.4 gamma\n")
        (etc / "libvirt/qemu.conf").write_text(QEMU_CONF + (LOCK_MANAGER if locking else ""))
        (etc / "libvirt/qemu-sanlock.conf").write_text(
            "auto_disk_leases = 1\nhost_id = 1\n" if automatic else "")
        (etc / "libvirt/libvirtd.conf").write_text(
            f'host_uuid = "{uuid.uuid4()}"\nauth_unix_rw = "none"\n'
            'log_outputs = "3:file:/var/log/libvirtd.log"\n')
        if RECORDS.exists():
            shutil.copytree(RECORDS, self.file(str(RECORDS)))
        (etc / "passwd").write_text("root:x:0:0::/root:/bin/sh\n"
                                    "libvirt-qemu:x:64055:64055::/:/bin/false\n")
        (etc / "group").write_text("root:x:0:\nlibvirt-qemu:x:64055:\n")

    def configure_tenure(self, settings):
        self.file("/etc/tenure/tenure.toml").write_text(self._image_names + settings)

    def unname_images(self, local=False):
        names = 'image_names = {"/run/images" = "local"}\n' if local else ""
        self.file("/etc/tenure/tenure.toml").write_text(names + MAP)

    def file(self, path):
        """Where a file of this host's is on the machine."""
        return self._folder / path.lstrip("/")

    def boot(self):
        library = self._bin_dir.parent / "lib/libvirt"
        self._lab.spawn(self.number, "env", f"LD_LIBRARY_PATH={library}", "unshare",
                        "--mount", "--uts", Path(__file__).with_name("boot-host"), self._folder,
                        self.name, str(self.number),
                        *(f"{i.name}={i.uri(self.name)}" for i in self._images))

    def await_libvirtd(self):
        wait_until(lambda: self.attempt("list").returncode == 0, f"{self.name}'s libvirtd")

    def crash_libvirtd(self):
        pid_file = self._folder / "run/libvirtd.pid"
        pid = pid_file.read_text()
        os.kill(int(pid), signal.SIGKILL)
        wait_until(lambda: pid_file.read_text() not in (pid, ""), "a new libvirtd")
        self.await_libvirtd()

    def stop_libvirtd(self):
        self.file("/run/no-libvirtd").touch()
        os.kill(int(self.file("/run/libvirtd.pid").read_text()), signal.SIGKILL)

    def turn_on_lock_manager(self):
        self.file("/etc/libvirt/qemu.conf").write_text(QEMU_CONF + LOCK_MANAGER)
        self.crash_libvirtd()

    def attempt(self, *words, xml=None):
        """Runs virsh. `xml` stands for the file that ends the command."""
        if self.defines and words[0] == "create":
            defined = self.attempt("define", xml=xml)
            name = re.search("<name>(.*?)</name>", xml)[1]
            return defined if defined.returncode else self.attempt("start", name, *words[1:])
        if self.defines and words[0] == "migrate":
            words += ("--persistent",)
        option = {"migrate": "--xml", "snapshot-create": "--xmlfile"}.get(words[0], "--file")
        file = [option, "/dev/stdin"] if xml else []
        return subprocess.run(
            ["virsh", "-c", self.uri, *words, *file],
            input=xml, capture_output=True, text=True, timeout=180)

    def virsh(self, *words, xml=None):
        done = self.attempt(*words, xml=xml)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def refusal(self, *words, xml=None):
        done = self.attempt(*words, xml=xml)
        assert done.returncode != 0, f"virsh {words} succeeded on {self.name}"
        # A start asks for that one last. It must not hide that the story's own lease was free.
        assert words[0] not in ("create", "start") or "__LIBVIRT__GUESTS__" not in done.stderr
        return done.stderr

    def state(self, name):
        return self.virsh("domstate", name)

    def add_hook(self, name, script):
        hook = self.hook.with_name(name)
        hook.write_text(f"#!/bin/sh\ncat >/dev/null\n{script}\nexit 0\n")
        hook.chmod(0o755)

    def has_qemu(self, name):
        return (self._folder / f"run/libvirt/qemu/{name}.pid").exists()

    def qemu_pid(self, name):
        return int((self._folder / f"run/libvirt/qemu/{name}.pid").read_text())

    def log(self):
        logs = [self.file("/var/log/libvirtd.log"), *self.file("/var/log").glob("swtpm/**/*.log")]
        return f"{self.name}:\n" + "".join(log.read_text() for log in logs)

    def _inside(self):
        nbdfuse = self.file(f"{self._images[0].path}.pid").read_text().strip()
        return "nsenter", "--mount", "--target", nbdfuse

    def shell(self, script):
        subprocess.run([*self._inside(), "sh", "-ec", script], check=True)

    def open_for_writing(self, image):
        return open(f"/proc/{self._inside()[-1]}/root{image.path}", "r+b")

    def tenure(self, *words):
        """Runs it where this host's /etc and /run are."""
        return self._lab.run(self.number, *self._inside(), self._bin_dir / "tenure", *words)

    def spawn_tenure(self, *words):
        return self._lab.spawn(self.number, *self._inside(), self._bin_dir / "tenure", *words)

    def start_ha(self):
        return self._lab.spawn(self.number, *self._inside(), self._bin_dir / "tenure-ha",
                               "--config", "/etc/tenure/tenure.toml")

    def definitions(self):
        return definitions_at(self._lab.host(self.number)["socket"])

    def guest_problems(self):
        findings = json.loads(self.tenure("doctor", "--json").stdout)["findings"]
        # It does not call the guests ok beside one that could not be restarted.
        assert any(finding["check"] in ("guests", "guest-restart") for finding in findings)
        return [finding["summary"] for finding in findings
                if finding["check"] == "guests" and finding["level"] == "problem"]

    def lease(self, name):
        """What `tenure status` says of it."""
        status = self._lab.run(self.number, "tenure", "status", "--json", "--", name)
        return json.loads(status.stdout)["leases"][0]
