"""A migration skips its drain only if no write of the source's can still land."""

import contextlib
import shutil
import time
from collections.abc import Iterator

from qemu.cluster import Host, expect, expect_text
from qemu.guest import wait_for
from san.rig import FILES, IMAGE, ISCSI, LINKS, LUN_SECTORS, NVME, San, Transport

DRAIN = 20
HELD = 8
NO_DRAIN = "has arrived with no drain"
# dm-multipath tries again for as long as a path passes its check, and only the log shows it.
HAS_FAILED = "test -e /run/failed || dmesg | grep 'error, dev sd.*WRITE'"
# Linux's NVMe target keeps a new connection waiting for the old one's writes. If that outlasts the
# keep-alive, it never answers, and the host tries again only after a minute.
REFUSE_WHILE_HELD = f"""
nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}
     add rule ip cut in tcp flags syn reject with tcp reset'
(sleep {HELD}; nft delete table ip cut) &>/dev/null &
"""
A_VOLUME = f"dmsetup create vg-vm --uuid LVM-vm --table '0 {LUN_SECTORS} linear {IMAGE} 0'"


class Guest:
    """It goes back and forth between the two hosts."""

    def __init__(self, san: San, image: str) -> None:
        self._san = san
        self._image = image
        self.source, self._destination = san.hosts
        shutil.copy(next(san.deb.parent.glob("tenure-libvirt_*.deb")), san.file("libvirt.deb"))
        for host in san.hosts:
            host.run("dpkg-deb --extract /share/libvirt.deb /opt/libvirt; mkdir /etc/libvirt\n"
                     "echo 'lock_manager = \"sanlock\"' > /etc/libvirt/qemu.conf")
        self._launch(self.source, "")
        san.first_write(self.source)

    @contextlib.contextmanager
    def migrating(self) -> Iterator[None]:
        """The block runs once the source has drained, and must call ask() and switch()."""
        self._signal(self.source, "USR1")
        state = wait_for("the state", lambda: self.source.attempt("cat /run/state 2>&-").output)
        self._launch(self._destination, state)
        yield
        wait_for("the guest to arrive", lambda: self._san.writes[-1].host == self._destination.name)
        self._san.expect_no_interleaving()
        self.source.run("systemctl stop qemu")
        self.source, self._destination = self._destination, self.source

    def ask(self) -> None:
        """The destination begins its wait for the leases, which lasts 66 s with this drain."""
        self._signal(self._destination, "USR2")

    def switch(self) -> None:
        self._signal(self.source, "USR2")

    def pause(self) -> None:
        """It offers its leases, and nobody takes them."""
        self._signal(self.source, "USR1")
        wait_for("the state", lambda: self.source.has("/run/state"))
        self.switch()

    def last_pause(self) -> float:
        """Between the last writes of the source and the first of the destination."""
        writes = self._san.writes
        return [new.before - old.after for old, new in zip(writes, writes[1:])
                if old.host != new.host][-1]

    def _launch(self, host: Host, state: str) -> None:
        host.run("rm -f /run/state /run/launched /run/failed\n"
                 f"systemd-run -u qemu python3 /share/qemu.py /opt/libvirt {self._image} '{state}'")
        wait_for("QEMU", lambda: host.attempt("test -e /run/launched").status == 0)

    @staticmethod
    def _signal(host: Host, name: str) -> None:
        host.run(f"systemctl kill --kill-whom=main --signal={name} qemu")


def set_failing(san: San, nfs: bool, failing: bool) -> None:
    if nfs:
        san.array.run(f"sed -i 's/(r./({'ro' if failing else 'rw'}/' /etc/exports; exportfs -r")
    elif failing:
        san.array.lay("image", "0 8 error", f"8 {LUN_SECTORS - 8} linear $disk 8")
    else:
        san.array.mend("image")


def hold_a_write(san: San, lun: str) -> None:
    """The array holds each write from now on. It returns just as one has been sent."""
    san.array.lay(lun, f"0 {LUN_SECTORS} delay $disk 0 0 $disk 0 {HELD * 1000} $disk 0 0")
    landed = len(san.writes)
    wait_for("a held write", lambda: len(san.writes) > landed + 1)


def migrations(san: San, transport: Transport, port: int, nfs: bool = False,
               volume: bool = False) -> str:
    for host in san.boot(transport, nfs, formatting=f"--drain {DRAIN}"):
        host.run(A_VOLUME if volume else "true")
    san.join_all()
    guest = Guest(san, "/dev/mapper/vg-vm" if volume else IMAGE)
    lun = FILES if nfs else "image"
    pauses = {}

    with guest.migrating():
        guest.ask()
        guest.switch()
    pauses["no fault"] = guest.last_pause()

    with guest.migrating():
        guest.ask()
        hold_a_write(san, lun)
        guest.switch()
    pauses["a held write"] = guest.last_pause()
    san.array.mend(lun)
    expect(pauses["a held write"] >= HELD, f"both hosts had a write in flight: {pauses}")
    for host in san.hosts:
        expect_text("its offers are clean", host.log())
        expect_text(NO_DRAIN, host.log())

    with guest.migrating():
        guest.ask()
        set_failing(san, nfs, True)
        wait_for("a failed write", lambda: guest.source.attempt(HAS_FAILED).status == 0)
        set_failing(san, nfs, False)
        guest.switch()
    pauses["a failed write"] = guest.last_pause()

    with guest.migrating():
        hold_a_write(san, lun)
        broke = time.time()
        kills = [f"ss --kill src 10.0.{link}.1 sport = :{port}"
                 for link in LINKS[guest.source.name]]
        san.array.run("\n".join([REFUSE_WHILE_HELD if transport is NVME else "", *kills]))
        guest.switch()
        guest.ask()  # No sooner than libvirt would: this fault and both drains fill its wait.
    pauses["a resent write"] = guest.last_pause()
    arrived = next(write for write in san.writes_of(guest.source) if write.after > broke)
    expect(pauses["a failed write"] >= DRAIN and arrived.before - broke >= DRAIN,
           f"a write could still have landed: {pauses}")
    for host in san.hosts:
        expect(host.log().count(NO_DRAIN) == 1, f"{host.name} skipped a drain that was needed")
        host.expect_no_reset()
    return ", ".join(f"{took:.2f} s with {fault}" for fault, took in pauses.items())


def migrations_on_iscsi(san: San) -> str:
    return migrations(san, ISCSI, 3260, volume=True)


def migrations_on_nvme(san: San) -> str:
    return migrations(san, NVME, 4420)


def migrations_on_nfs(san: San) -> str:
    return migrations(san, ISCSI, 2049, nfs=True)


STORIES = [migrations_on_iscsi, migrations_on_nvme, migrations_on_nfs]
