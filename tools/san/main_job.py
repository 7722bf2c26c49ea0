"""A guest's life on each kind of storage: it starts, is handed over, and fails over."""

import time

from qemu.cluster import FENCE, Host, expect
from qemu.guest import wait_for
from san.rig import ISCSI, NVME, San

RUN = "tenure run vm --image-disk 0 --wait forever"


def hand_over(san: San, giver: Host, taker: Host) -> float:
    """Starts the guest on the giver, and moves it. Returns how long nobody wrote."""
    giver.run(f"systemd-run -u giver -p KillMode=mixed {RUN} --offer 120 -- bash /share/writer")
    given = san.first_write(giver).generation
    taker.run(f"systemd-run -u writer {RUN} --take {given} -- bash /share/writer")
    wait_for("the taker's wait", lambda: '"tenure"' in taker.run("ss --unix --processes"))
    giver.run("pkill --full --exact --oldest 'bash /share/writer'")
    return san.first_write(taker).before - san.writes_of(giver)[-1].after


def fail_over(san: San, holder: Host, rival: Host, fence: float) -> str:
    """Cuts the holder off until its reset, and then lets it join again."""
    rival.want_image()
    wait_for("the rival's wait", lambda: holder.name in rival.run("journalctl -u writer"))
    held = san.writes[-1].generation
    cut = san.cut(holder)
    reset = holder.wait_for_reset(cut)
    san.restore(holder)
    taken = wait_for("the takeover", lambda: [w for w in san.writes if w.generation > held])[0]
    expect(taken.host == rival.name and reset < taken.after, f"reset at {reset}, but {taken}")
    expect(reset < cut + fence, f"the reset took {reset - cut:.1f} s")
    holder.wait_until_up()
    holder.wait_until_joined()
    rival.expect_no_reset()
    return f"reset {reset - cut:.1f} s after the cut, the rival wrote at {taken.after - cut:.1f} s"


def main_job(san: San, fence: float) -> str:
    alpha, beta = san.hosts
    san.join_all()
    gap = hand_over(san, alpha, beta)
    failover = fail_over(san, beta, alpha, fence)
    time.sleep(5)
    san.expect_no_interleaving()
    expect(len({write.generation for write in san.writes}) == 3, "not three generations")
    return f"handover in {gap:.1f} s, {failover}, {len(san.writes)} writes in order"


def main_job_on_iscsi(san: San) -> str:
    san.boot(ISCSI)
    return main_job(san, ISCSI.fence)


def main_job_on_nvme(san: San) -> str:
    san.boot(NVME)
    return main_job(san, NVME.fence)


def main_job_on_nfs(san: San) -> str:
    san.boot(ISCSI, nfs=True)
    return main_job(san, ISCSI.fence)


def main_job_all_on_nfs(san: San) -> str:
    san.boot_all_on_nfs()
    return main_job(san, FENCE)


STORIES = [main_job_on_iscsi, main_job_on_nvme, main_job_on_nfs, main_job_all_on_nfs]
