"""A new file is another image than the deleted one whose inode it has."""

import pytest
from shared_luns import join_lun_hosts
from test_image_spellings import hosts_with_a_pool
from test_images import BUSY
from test_libvirt_library import library_path
from test_users import needs_root

# flake8: noqa: F401, F811

pytestmark = needs_root


def reuse_a_held_inode(hold, folder):
    """Returns the new file, if any. Another process may get the inode first, so it tries often."""
    for number in range(50):
        held, copy, new = (folder / f"{name}{number}" for name in ("held", "copy", "new"))
        held.touch()
        copy.touch()
        inode = held.stat().st_ino
        hold(held)
        copy.replace(held)
        new.touch()
        if new.stat().st_ino == inode:
            return new
    return None


def test_no_new_file_gets_the_inode_of_a_commands_image(cluster, join_lun_hosts):
    alpha, _, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    assert not reuse_a_held_inode(lambda held: alpha.hold("--image", held, "--wait", "30"),
                                  file.parent)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="R824")
def test_a_new_file_is_free_though_it_has_a_held_ones_inode(cluster, join_lun_hosts, python):
    alpha, beta, file = hosts_with_a_pool(cluster, join_lun_hosts, "fuse")
    code = "lease = client.acquire(image=sys.argv[1], wait=30); print(); input()"
    new = reuse_a_held_inode(lambda held: python(alpha, code, held).stdout.readline(), file.parent)
    if not new:
        pytest.skip("this file system does not reuse inodes")
    status = beta.attempt("--image", new, "--wait", "3")
    if status == BUSY:
        pytest.fail("a file that nobody holds is busy")
    assert status == 0
