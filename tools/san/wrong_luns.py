"""An array gives the number of a lock LUN to somebody else's LUN."""

import time

from qemu.cluster import Host, expect, expect_text
from qemu.guest import wait_for
from san.paths import expect_undisturbed, is_healthy, start_holder
from san.rig import FILES, San

ADD_A_STRANGER = f"""
mkdir /sys/kernel/config/target/core/iblock_0/stranger; cd $_
echo udev_path=/dev/mapper/{FILES} > control; echo 1 > enable
echo bbbbbbbbbbbbbbbbbbbbbbbbb > wwn/vpd_unit_serial
"""
MAP = """
cd /sys/kernel/config/target
lun=iscsi/iqn.2027-01.test:array2/tpgt_1/lun/lun_0/store
rm $lun; ln -s $PWD/core/iblock_0/{} $lun
"""
LOSE_ARRAY_2 = """
nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }
     add rule ip cut in ip daddr { 10.0.1.21, 10.0.2.21 } drop'
"""
# Long enough for several renewals, once multipathd has had its say.
WATCH = 35.0


def start(san: San) -> Host:
    san.boot(hosts=1)
    san.array.run(ADD_A_STRANGER)
    host = start_holder(san)
    wait_for("a quiet host", lambda: is_healthy(host))
    return host


def sessions(host: Host) -> int:
    return host.run("cat /sys/class/iscsi_session/*/state").count("LOGGED_IN")


def map_during_a_cut(san: San, host: Host, store: str) -> None:
    san.array.run(LOSE_ARRAY_2)
    wait_for("both paths to fail", lambda: host.run("multipathd show paths").count("faulty") == 2)
    san.array.run(MAP.format(store) + "nft delete table ip cut")
    wait_for("the logins", lambda: sessions(host) == 6)


def path_returns_to_another_lun(san: San) -> str:
    """Renewals are queued in multipath when the paths come back."""
    host = start(san)
    map_during_a_cut(san, host, "stranger")
    time.sleep(WATCH)
    expect(not san.array.writes_to(FILES), f"the stranger had {san.array.writes_to(FILES)} writes")
    expect(not is_healthy(host), "the host did not miss its disk")
    expect_undisturbed(san, host)
    return "the stranger had no write"


def lun_moves_under_a_path(san: San) -> str:
    """No path fails, so nothing tells the host. Packets wait a moment, so none is refused."""
    host = start(san)
    san.array.run(LOSE_ARRAY_2 + MAP.format("stranger") + "nft delete table ip cut")
    time.sleep(15)
    writes = san.array.writes_to(FILES)
    time.sleep(WATCH)
    expect(san.array.writes_to(FILES) == writes, "the host goes on writing to the stranger")
    expect_text("a path now leads to another LUN", host.log())
    expect(not is_healthy(host), "the host did not miss its disk")
    expect_undisturbed(san, host)
    return f"the stranger had {writes} writes, and none after 15 s"


STORIES = [path_returns_to_another_lun, lun_moves_under_a_path]
