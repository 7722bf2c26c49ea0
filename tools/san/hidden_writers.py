"""Writers of a file on NFS, for which Linux shows no count, that list no descriptor of it."""

from qemu.cluster import expect
from qemu.guest import wait_for
from qemu.suite import ROOT
from san.outliving_writes import MOUNT_NFS_4_0
from san.rig import ISCSI, San

IMAGE = "/srv/images/hidden"
# This mount has inodes of its own.
ELSEWHERE = "/mnt/again/hidden"
MOUNT_NFS_3 = """
source=$(findmnt -no SOURCE /srv/images | cut -d: -f1):/srv/images; umount /srv/images
mount -t nfs -o vers=3,nolock $source /srv/images
mount --mkdir -t nfs -o vers=3,nolock,nosharecache $source /mnt/again
"""
SERVE_AS_A_LUN = f"""
modprobe -a configfs target_core_file; systemctl start sys-kernel-config.mount
lun=/sys/kernel/config/target/core/fileio_0/hidden; mkdir -p $lun
echo fd_dev_name={IMAGE},fd_dev_size=1048576 > $lun/control; echo 1 > $lun/enable
echo; cat; rmdir $lun
"""


def hidden_writers_on_nfs(san: San) -> str:
    # Each release ends with a drain, which NFS 4.2 would make long (W23).
    alpha, beta = san.boot(ISCSI, nfs=True, mounting=MOUNT_NFS_4_0)
    san.join_all()
    refusal = alpha.attempt("tenure run --image /srv/images/vm --wait 60 -- true")
    expect(refusal.status == 2 and "NFS 4.0 shows none" in refusal.output, refusal.output)
    for host in alpha, beta:
        host.run(MOUNT_NFS_3)
    hide = "python3 " + san.share("hide.py", (ROOT / "tests/hidden_writers.py").read_text())
    alpha.run(f"truncate -s 1M {IMAGE}")
    loop = f"d=$(losetup -f --show {IMAGE}); echo; cat; losetup -d $d"
    writers = [f"{hide} {IMAGE} ring", f"{hide} {IMAGE} thread", f"{hide} {ELSEWHERE} ring", loop,
               SERVE_AS_A_LUN]
    for number, writer in enumerate(writers):
        script = san.share(f"writer{number}", (
            f"until [ -e /run/end{number} ]; do sleep 1; done | ({writer}) >/run/ready{number}"))
        alpha.run(f"systemd-run bash {script}")
        wait_for("the writer", lambda: alpha.attempt(f"[ -s /run/ready{number} ]").status == 0)
        alpha.run(f"tenure run --image {IMAGE} --wait 60 -- true")
        refusal = beta.attempt(f"tenure run --image {IMAGE} --wait 10 -- true")
        expect(refusal.status == 75, f"the image moved under `{writer}`: {refusal.output}")
        alpha.run(f"tenure who --image {IMAGE} | grep 'to close its image'; touch /run/end{number}")
        beta.run(f"tenure run --image {IMAGE} --wait 60 -- true")
    return f"each of {len(writers)} writers kept the image until it ended"


STORIES = [hidden_writers_on_nfs]
